//! Operators' commands take effect once, never late, and only if they were not refused.

use std::time::Duration;

use crank_kernel::{Command, Directive, KernelId, Time};
use crank_node::Operation;

use super::attempts::Attempt;
use super::{EARLY_MS_MAX, Judge};
use crate::shape::ms;
use crate::world::true_time;

/// A directive that has changed its kernel.
pub(crate) struct Obeyed {
    pub directive: Directive,
    /// When its batch was cut, and that batch's time.
    pub cut_at: Duration,
    pub logged_at: Time,
}

impl Judge {
    /// Checks that each of a kernel's obeyed directives is owed to an attempt that could still have that effect.
    pub(super) fn audit_commands(&self, kernel: KernelId, log: &[Obeyed]) {
        let is_after = |time: Time, at| time.0 > true_time(at, self.skipped).0 + EARLY_MS_MAX;
        for (place, Obeyed { directive, cut_at, logged_at }) in log.iter().enumerate() {
            let (earlier, key) = (&log[..place], &directive.key);
            let is_its = |attempt: &&Attempt| {
                matches!(&attempt.operation, Operation::Directive(it) if it.key == *key)
                    && attempt.kernel == kernel
                    && attempt.sent_at <= *cut_at
            };
            let mut causes: Vec<_> = self.clients.not_refused().filter(is_its).collect();
            assert!(!causes.is_empty(), "a command was refused, and took effect: {directive:?}");

            if let Some(first) = earlier.iter().rfind(|it| it.directive.key == *key) {
                causes.retain(|attempt| attempt.sent_at > first.cut_at + ms(self.key_window_ms));
                assert!(!causes.is_empty(), "a command takes effect twice: {directive:?}");
            }

            causes.retain(|attempt| !is_after(*logged_at, attempt.given_up_at));
            assert!(!causes.is_empty(), "a command outlives its node's patience: {directive:?}");

            let undone =
                earlier.iter().rfind(|it| undoes(&directive.command, &it.directive.command));
            causes
                .retain(|attempt| undone.is_none_or(|it| !is_after(it.logged_at, attempt.sent_at)));
            assert!(!causes.is_empty(), "a command undoes a later one: {directive:?}");
        }
    }
}

fn undoes(command: &Command, other: &Command) -> bool {
    use Command::{Activate, LimitVat, Pause, Resume, SetQuotas};
    match (command, other) {
        (Pause(vat), Resume(other)) | (Resume(vat), Pause(other)) => vat.id == other.id,
        (LimitVat(vat, limit), LimitVat(other, its)) => vat.id == other.id && limit != its,
        // The operator sets all quotas at once, and deploys only one app.
        (SetQuotas(_), SetQuotas(_)) | (Activate { .. }, Activate { .. }) => command != other,
        _ => false,
    }
}
