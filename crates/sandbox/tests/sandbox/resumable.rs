//! A guest that pauses in its asks does just what it would have done in one run.

use crank_sandbox::{End, Host, Module, Paused, Resumable, Run, Stop};

use crate::guest::{Echo, FUEL, Guest, on_a_fresh_thread};

/// Answers so many asks, and pauses at the next.
struct Pausing<'a>(&'a mut Echo, usize);

impl Host for Pausing<'_> {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop> {
        self.1 = self.1.checked_sub(1).ok_or(Stop)?;
        self.0.ask(question, answer)
    }

    fn is_pausing(&self) -> bool {
        self.1 == 0
    }
}

/// Says 100 numbers, each of which depends on the last answer and on much work. Then it does `last`.
fn talker(last: &str) -> Guest {
    let body = format!(
        "(local $turn i32) (local $work i32) (local $state i64)
         (loop
           (local.set $work (i32.const 10000))
           (loop (local.set $state (i64.add (i64.mul (local.get $state) (i64.const 31)) (i64.load (i32.const 64))))
                 (br_if 0 (local.tee $work (i32.sub (local.get $work) (i32.const 1)))))
           (call $say (i64.add (local.get $state) (i64.const 1)))
           (call $take (i32.const 64))
           (br_if 0 (i32.lt_u (local.tee $turn (i32.add (local.get $turn) (i32.const 1))) (i32.const 100))))
         {last}"
    );
    Guest::new(r#"(data (i32.const 128) "bang")"#, &body)
}

/// Pauses at every third ask, goes on from another thread, and puts the guest through `keep` in between.
fn run_in_steps(
    module: &Module,
    keep: fn(Resumable) -> Resumable,
) -> (Run, Vec<Vec<u8>>, Vec<u64>) {
    let (mut guest, mut echo, mut fuel) = (Resumable::new(&[], FUEL), Echo::default(), Vec::new());
    loop {
        match on_a_fresh_thread(|| guest.run(module, &mut Pausing(&mut echo, 3)).unwrap()) {
            (run, None) => return (run.map_task(Paused::into_image), echo.0, fuel),
            (run, Some(paused)) => {
                assert!(matches!(run.end, End::Stopped));
                fuel.push(run.fuel_used);
                guest = keep(paused);
            }
        }
    }
}

#[test]
fn it_asks_and_spends_the_same_whether_it_keeps_its_stack_or_is_stored() {
    for last in ["", "unreachable", "(loop (br 0))"] {
        let guest = talker(last);
        let kept = run_in_steps(&guest.0[1], |it| it);
        let stored = run_in_steps(&guest.0[0], |it| Resumable::from_parts(it.parts()));
        let whole = guest.run(0);
        assert_eq!(kept, stored);
        assert_eq!((kept.0, kept.1), (whole.run, whole.asks));
    }
}

#[test]
fn a_clone_goes_on_from_the_same_place() {
    let (guest, mut echo) = (talker(""), Echo::default());
    let go_on = |it: Resumable, echo: &mut Echo, asks| {
        it.run(&guest.0[1], &mut Pausing(echo, asks)).unwrap().1
    };
    let early = go_on(Resumable::new(&[], FUEL), &mut echo, 50).unwrap();
    let paused = go_on(early, &mut echo, 10).unwrap();
    for copy in [paused.clone(), paused] {
        let mut echo = Echo(echo.0.clone());
        assert!(go_on(copy, &mut echo, 1000).is_none());
        assert_eq!(echo.0, guest.run(0).asks);
    }
}

#[test]
#[should_panic(expected = "the host has a bug")]
fn a_panic_of_its_host_reaches_the_caller() {
    let (guest, mut echo) =
        (talker("(drop (call $ask (i32.const 128) (i32.const 4)))"), Echo::default());
    let (_, paused) =
        Resumable::new(&[], FUEL).run(&guest.0[1], &mut Pausing(&mut echo, 90)).unwrap();
    _ = paused.unwrap().run(&guest.0[1], &mut echo);
}
