//! Batches, packets and records into a kernel. No batch is a fault, and a kernel that is restored at any
//! point goes on exactly like the one that never stopped.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use crank_kernel::{
    Batch, Command, Input, Kernel, KernelId, Notice, Packet, Query, RULES, RequestId, Time,
};

use crate::bend;
use crate::market::{HISTORY, SANDBOX, START, newborn, request, settings};

const STEPS_MAX: u64 = 64;
/// A bent request may ask for endless work, which only a batch's budget ends.
const FUEL_MAX: u64 = 400_000;

type Records = BTreeMap<Bytes, Bytes>;

static RECORDS: LazyLock<[Records; 2]> = LazyLock::new(|| {
    [0, 1].map(|id| {
        let mut kernel = newborn(KernelId(id));
        HISTORY[id as usize].iter().for_each(|batch| drop(kernel.run(batch).unwrap()));
        kernel.records()
    })
});

fn from_records(id: usize, records: Records) -> Option<Kernel> {
    Kernel::restore(KernelId(id as u32), settings(), SANDBOX.clone(), records.into_iter()).ok()
}

pub fn run(choices: &mut Unstructured<'_>) -> Result<()> {
    let mut kernels = [0, 1].map(|id| from_records(id, RECORDS[id].clone()).unwrap());
    let mut packets: Vec<Packet> = Vec::new();
    let mut requests: Vec<RequestId> = Vec::new();
    if choices.ratio(3, 4)? {
        let inputs = vec![Input::Command(Command::AdoptRules { rules: RULES })];
        let switch = Batch { time: START, inputs, ..Batch::default() };
        kernels.iter_mut().for_each(|kernel| packets.extend(kernel.run(&switch).unwrap().packets));
    }
    for step in 0..STEPS_MAX.min(choices.len() as u64 / 4) {
        let (mut at, mut inputs) = (choices.choose_index(2)?, Vec::new());
        for _ in 0..choices.int_in_range(0..=3)? {
            let input = match choices.int_in_range(0..=10)? {
                0..=2 => {
                    let (home, mut request) = request(choices.int_in_range(0..=255)?);
                    if choices.ratio(1, 4)? {
                        let argument = bend::bytes(request.argument(), choices)?;
                        request.change(|it| it.argument = argument.into());
                    }
                    at = home.0 as usize;
                    Input::Request(request)
                }
                3 => Input::Command(Command::Restored { mark: choices.int_in_range(0..=3)? }),
                4 if !requests.is_empty() => {
                    let request = *choices.choose(&requests)?;
                    at = request.kernel.0 as usize;
                    Input::Command(Command::Cancel { request, owner: None })
                }
                _ if packets.is_empty() => continue,
                _ => {
                    let mut packet = packets
                        .iter()
                        .rev()
                        .nth(choices.choose_index(packets.len())?)
                        .unwrap()
                        .clone();
                    if choices.ratio(1, 4)? {
                        packet.messages = bend::bytes(&packet.messages, choices)?.into();
                    }
                    at = packet.to.0 as usize;
                    Input::Packet(packet)
                }
            };
            inputs.push(if choices.ratio(1, 4)? { bend::value(input, choices)? } else { input });
        }
        let time = Time(START.0 + step * choices.choose(&[1, 100, 100_000])?);
        let mut batch =
            Batch { time, fuel: *choices.choose(&[FUEL_MAX, 1, 0])?, inputs, ..Batch::default() };
        if choices.ratio(1, 8)? {
            batch = bend::value(batch, choices)?;
            batch.fuel = batch.fuel.min(FUEL_MAX);
        }

        let kernel = &mut kernels[at];
        let twin =
            choices.ratio(1, 4)?.then(|| from_records(at, kernel.records()).expect("it restores"));
        let outputs = kernel.run(&batch).expect("no input is a fault");
        if let Some(mut twin) = twin {
            assert_eq!(twin.run(&batch).unwrap(), outputs);
            assert_eq!(twin.records(), kernel.records());
        }
        for notice in &outputs.notices {
            if let Notice::Saved(_, request) = notice {
                requests.push(*request);
            }
        }
        packets.extend(outputs.packets);
        let resend =
            Query::Resend { to: KernelId(1 - at as u32), after: choices.int_in_range(0..=40)? };
        if let crank_kernel::Answer::Resend(again) = kernel.query(&resend).unwrap() {
            packets.extend(again);
        }
    }
    Ok(())
}

/// A checkpoint's root is compared only after its records have been taken in.
pub fn restore(choices: &mut Unstructured<'_>) -> Result<()> {
    let id = choices.choose_index(2)?;
    let mut records = RECORDS[id].clone();
    for _ in 0..choices.int_in_range(1..=4)? {
        let key = records.keys().nth(choices.choose_index(records.len())?).unwrap().clone();
        let value = records.remove(&key).unwrap();
        match choices.int_in_range(0..=3)? {
            0 => {}
            1 => drop(records.insert(bend::bytes(&key, choices)?.into(), value)),
            _ => drop(records.insert(key, bend::bytes(&value, choices)?.into())),
        }
    }
    drop(from_records(id, records));
    Ok(())
}
