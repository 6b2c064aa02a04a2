//! A flood delays nobody but its target.

use crank_kernel::{BATCH_FUEL, CRANK_FUEL, Code, KernelId, TURN_FUEL};
use probe_actors::Step::{self, After, Call, Count, Emit, Send, Sleep, Spin, Within};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Ticket, encode};
use crate::network::Weather;

const QUEUED: u64 = 500_000;
/// Each drill has as much of the kernel as the firm, so together they outrun it.
const DRILLS: u64 = 10;
/// A notice with this spin takes a whole turn, so that counting notices counts rotations.
const SPIN: u64 = TURN_FUEL / 4;
/// Longer than any flood here takes to send.
const NAP_MS: u64 = 600_000;

struct Flood {
    cluster: Cluster,
    firm: String,
    /// A task on kernel 0 that calls a puppet beside the firm when [`NAP_MS`] have passed. It was
    /// admitted before the flood, so the door has no say in what becomes of it.
    bystander: Ticket,
}

impl Flood {
    /// The firm is on the last kernel, and the drills on the first.
    fn prepare(kernels: u32) -> Self {
        let mut cluster = Cluster::new(kernels, &["tidewater", "probe"], Weather::Calm, 0);
        let last = kernels as usize - 1;
        let firm = open_firm(&mut cluster, last);
        let (caller, callee) =
            (cluster.id_on(0, "puppet", "a"), cluster.id_on(last, "puppet", "b"));
        let bystander =
            cluster.begin(&caller, &[Sleep(NAP_MS), Call(callee, vec![Emit("reached".into())])]);
        cluster.drain();
        Self { cluster, firm, bystander }
    }

    /// Returns when [`QUEUED`] notices have been sent and not yet taken.
    fn send(&mut self) {
        let each = QUEUED / DRILLS * 21 / 20;
        let start = |drill| {
            let drill = self.cluster.id_on(0, "drill", &format!("d{drill}-"));
            start_flood(&mut self.cluster, &drill, &self.firm, each, SPIN)
        };
        for ticket in (0..DRILLS).map(start).collect::<Vec<_>>() {
            self.cluster.wait(ticket).bytes();
        }
        let queued = each * DRILLS - self.taken();
        assert!(queued >= QUEUED, "only {queued} are queued");
        assert_took_in_order(&self.cluster, &self.firm, self.taken());
        // From here on a batch is one crank, so that counts are exact.
        self.cluster.fuel = Some(1);
    }

    fn taken(&self) -> u64 {
        balance(&self.cluster, &self.firm)["notices"].as_u64().unwrap()
    }

    /// How many notices the firm takes before a request ends.
    fn taken_during(&mut self, ticket: Ticket) -> u64 {
        assert!(self.cluster.fate(ticket).is_open());
        let before = self.taken();
        self.cluster.wait(ticket);
        self.taken() - before
    }

    /// The bystander's three cranks may each wait for one turn of the firm's.
    fn assert_bystander_gets_through(&mut self) {
        let taken = self.taken_during(self.bystander);
        assert!(taken <= 3, "the bystander waited for {taken} notices");
        self.cluster.fate(self.bystander).bytes();
    }
}

fn open_firm(cluster: &mut Cluster, kernel: usize) -> String {
    let firm = cluster.id_on(kernel, "firm", "f");
    cluster.call(&format!("firm/{firm}"), "open", &json!({"cash": 0, "holdings": {}})).bytes();
    firm
}

fn start_flood(cluster: &mut Cluster, drill: &str, firm: &str, count: u64, spin: u64) -> Ticket {
    let flood = json!({"firm": firm, "count": count, "spin": spin});
    cluster.start(&format!("drill/{drill}"), "flood", &flood)
}

fn balance(cluster: &Cluster, firm: &str) -> Value {
    cluster.view(&format!("firm/{firm}"), "balance", &())
}

#[track_caller]
fn assert_took_in_order(cluster: &Cluster, firm: &str, count: u64) {
    let balance = balance(cluster, firm);
    assert!(balance["notices"] == count && balance["notices_out_of_order"] == 0, "{balance}");
}

#[test]
fn a_local_message_runs_within_one_rotation() {
    let mut flood = Flood::prepare(1);
    flood.send();
    let request = flood.cluster.begin("anyone", &[Count]);
    assert!(flood.taken_during(request) <= 1);
    flood.cluster.fate(request).bytes();
    flood.cluster.time.0 += NAP_MS;
    flood.assert_bystander_gets_through();
}

#[test]
fn a_message_on_the_same_stream_runs_within_one_rotation() {
    let mut flood = Flood::prepare(2);
    flood.send();
    let arrived = flood.cluster.streams(1)[0].received - flood.taken();
    assert!(arrived > 1000, "only {arrived} wait at the receiver");
    flood.cluster.time.0 += NAP_MS;
    flood.assert_bystander_gets_through();
}

#[test]
fn a_message_sent_while_the_window_is_shut_leaves_as_it_opens() {
    let mut flood = Flood::prepare(2);
    flood.cluster.network.cut_off = Some(KernelId(1));
    // One flood alone is not given the whole window.
    let (drill, firm) = (flood.cluster.id_on(0, "drill", "e"), flood.cluster.id_on(1, "firm", "g"));
    start_flood(&mut flood.cluster, &drill, &firm, 50_000, 0);
    flood.send();
    let window = flood.cluster.streams(0)[0].sent;
    flood.cluster.time.0 += NAP_MS;
    (0..100).for_each(|_| flood.cluster.step());
    assert_eq!(flood.cluster.streams(0)[0].sent, window, "the window is shut");

    flood.cluster.network.cut_off = None;
    flood.cluster.run_until(|cluster| cluster.streams(0)[0].sent > window);
    // With no further ack, only what left just now can arrive.
    flood.cluster.network.cut_off = Some(KernelId(0));
    let before = flood.taken();
    flood.cluster.run_until(|cluster| {
        let taken = balance(cluster, &flood.firm)["notices"].as_u64().unwrap() - before;
        assert!(taken <= 1, "the bystander waited for {taken} notices");
        cluster.topics() == ["reached"]
    });
}

#[test]
fn a_flooded_vat_takes_turns_among_its_senders() {
    let mut cluster = Cluster::new(1, &["tidewater"], Weather::Calm, 0);
    let firm = open_firm(&mut cluster, 0);
    cluster.call("contract/c", "open", &json!({"buyer": firm, "seller": firm, "symbol": "ACME"}));
    cluster.fuel = Some(1);
    let flood = start_flood(&mut cluster, "d", &firm, 5000, SPIN);
    cluster.wait(flood).bytes();

    let taken = |cluster: &Cluster| balance(cluster, &firm)["notices"].as_u64().unwrap();
    let before = taken(&cluster);
    cluster.call("contract/c", "settle", &json!({"qty": 1, "price": 1})).bytes();
    assert!(before < 4000 && taken(&cluster) - before <= 9, "{before} then {}", taken(&cluster));
}

#[test]
fn the_door_refuses_only_what_would_add_to_the_backlog_and_spends_no_key() {
    let mut cluster = Cluster::new(1, &["tidewater"], Weather::Calm, 0);
    let firm = open_firm(&mut cluster, 0);
    let floods =
        (0..DRILLS).map(|drill| start_flood(&mut cluster, &format!("d{drill}"), &firm, 3000, 0));
    for ticket in floods.collect::<Vec<_>>() {
        cluster.wait(ticket).bytes();
    }
    cluster.fuel = Some(1);
    let [more, elsewhere] = [firm.as_str(), "another"].map(|firm| {
        cluster.request("drill/late", "flood", encode(&json!({"firm": firm, "count": 1})))
    });
    assert_eq!(cluster.send(more.clone()).refusal().code, Code::Overloaded);
    cluster.send(elsewhere).bytes();

    cluster.fuel = None;
    cluster.drain();
    cluster.send(more).bytes();
    cluster.drain();
    assert_took_in_order(&cluster, &firm, DRILLS * 3000 + 1);
}

#[test]
fn two_kernels_that_flood_each_other_both_drain() {
    let mut cluster = Cluster::new(2, &["tidewater"], Weather::Stormy, 0);
    cluster.fuel = Some(50_000_000);
    let firms = [0, 1].map(|kernel| open_firm(&mut cluster, kernel));
    let mut floods = Vec::new();
    for (from, drill) in (0..2).flat_map(|from| (0..DRILLS).map(move |drill| (from, drill))) {
        let drill = cluster.id_on(from, "drill", &format!("d{drill}-"));
        floods.push(start_flood(&mut cluster, &drill, &firms[1 - from], QUEUED / DRILLS, 0));
    }
    cluster.drain();
    for ticket in floods {
        cluster.fate(ticket).bytes();
    }
    firms.iter().for_each(|firm| assert_took_in_order(&cluster, firm, QUEUED));
}

#[test]
fn a_flood_is_reported_even_if_its_target_keeps_pace() {
    let mut cluster = Cluster::new(1, &["tidewater"], Weather::Calm, 0);
    cluster.fuel = Some(BATCH_FUEL);
    let firm = open_firm(&mut cluster, 0);
    assert!(cluster.outputs().all(|outputs| outputs.flood_fuel == 0));
    let ticket = start_flood(&mut cluster, "d", &firm, 20_000, 0);
    cluster.wait(ticket).bytes();
    let sum = |part: fn(&crank_kernel::Outputs) -> u64| cluster.outputs().map(part).sum::<u64>();
    assert!(sum(|outputs| outputs.flood_fuel) > sum(|outputs| outputs.fuel_used) / 100 * 99);
}

/// Runs batches as a leader cuts them for a kernel that is behind, each with a few requests for other actors.
/// Returns the fuel that was spent on costly cranks, and the most that one of those requests waited for.
fn serve_neighbours(cluster: &mut Cluster, batches: u64) -> (u64, u64) {
    cluster.fuel = Some(BATCH_FUEL);
    let (mut open, mut spent, mut longest) = (Vec::new(), 0, 0);
    for batch in 0..batches {
        open.push((cluster.begin(&format!("neighbour{}", batch % 8), &[Count]), spent));
        cluster.step();
        let fuel = cluster.outputs().last().unwrap().fuel_used;
        spent += if fuel > 2 * BATCH_FUEL { fuel } else { 0 };
        longest = longest.max(spent - open[0].1);
        open.retain(|(ticket, _)| cluster.fate(*ticket).is_open());
    }
    (spent, longest)
}

#[test]
fn costly_messages_get_no_more_fuel_than_the_batches_have_for_everyone_else() {
    for floods in [1, 5] {
        let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
        let spins = (0..100).map(|it| Send(format!("hot{}", it % floods), vec![Spin]));
        cluster.tell("drill", &spins.collect::<Vec<_>>());
        // Nothing is known of a vat before its first crank.
        serve_neighbours(&mut cluster, floods);
        let (spent, longest) = serve_neighbours(&mut cluster, 200);
        assert!(spent.abs_diff(200 * BATCH_FUEL) < CRANK_FUEL, "{floods} floods spent {spent}");
        assert!(longest < 2 * CRANK_FUEL, "beside {floods} floods, one waited for {longest}");
    }
}

#[test]
fn a_vat_whose_costly_messages_come_one_at_a_time_rests_all_the_same() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
    let timers = (1..50).map(|ms| After(2 * ms, vec![Spin]));
    cluster.tell("hot", &timers.collect::<Vec<_>>());
    let (spent, _) = serve_neighbours(&mut cluster, 100);
    assert!(spent < 3 * CRANK_FUEL, "it spent {spent}");
}

#[test]
fn costly_messages_wait_for_only_a_few_batches_on_a_kernel_that_is_otherwise_idle() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
    cluster.fuel = Some(BATCH_FUEL);
    cluster.tell("drill", &vec![Send("hot".into(), vec![Spin]); 3]);
    let before = cluster.outputs().count();
    cluster.step();
    assert_eq!(
        cluster.members[0].kernel.pressure().vats_in_line,
        0,
        "a leader would ration requests"
    );
    cluster.drain();
    assert!(cluster.outputs().count() - before <= 3 * 4);
}

#[test]
fn a_sleep_and_a_timeout_do_not_wait_behind_the_due_timers_of_another_vat() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
    let never = vec![Sleep(100 * NAP_MS)];
    let waits = [Sleep(2 * NAP_MS), Within(2 * NAP_MS, "slow".into(), never)];
    let tickets = waits.map(|wait| cluster.begin("other", &[wait]));
    (0..10).for_each(|_| drop(cluster.tell("hot", &vec![After(NAP_MS, vec![]); 2000])));
    cluster.fuel = Some(BATCH_FUEL);
    cluster.time.0 += 2 * NAP_MS;
    cluster.step();
    assert!(tickets.iter().all(|ticket| !cluster.fate(*ticket).is_open()));
}

#[test]
fn a_costly_message_to_each_of_many_vats_does_not_make_a_newcomer_wait_for_them_all() {
    let ways: [fn(usize) -> Step; 4] = [
        |it| Send(format!("hot{it}"), vec![Spin]),
        |it| Send(format!("relay{it}"), vec![Send(format!("hot{it}"), vec![Spin])]),
        |it| Send(format!("hot{it}"), vec![Sleep(3), Spin]),
        |it| Send(format!("hot{it}"), vec![Call(format!("echo{it}"), vec![]), Spin]),
    ];
    for (number, way) in ways.into_iter().enumerate() {
        let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
        cluster.fuel = Some(BATCH_FUEL);
        cluster.tell("drill", &(0..12).map(way).collect::<Vec<_>>());
        let (_, longest) = serve_neighbours(&mut cluster, 80);
        assert!(longest < 2 * CRANK_FUEL, "in way {number}, one waited for {longest}");
    }
}

#[test]
fn a_costly_call_to_each_of_many_vats_holds_up_no_other_method_or_principal() {
    let mut cluster = Cluster::new(1, &["probe", "tidewater"], Weather::Calm, 0);
    cluster.fuel = Some(BATCH_FUEL);
    let [buyer, seller] = [(); 2].map(|()| cluster.open_firm(0, (100, 100), false));
    let contract = cluster.open_contract(0, &buyer, &seller);
    let spent = |cluster: &Cluster| cluster.outputs().map(|outputs| outputs.fuel_used).sum::<u64>();
    let before = spent(&cluster);
    let spins: Vec<_> = (0..8).map(|it| cluster.begin(&format!("hot{it}"), &[Spin])).collect();
    assert_eq!(cluster.trade(&contract, 1, 1), "settled");
    let request = cluster.request("puppet/hot7", "perform", encode(&[Count]));
    cluster.send(request.with_principal("another")).bytes();
    let waited = spent(&cluster) - before;
    assert!(waited < 3 * CRANK_FUEL, "they waited for {waited}");
    cluster.drain();
    assert!(spins.into_iter().all(|spin| !cluster.fate(spin).is_open()));
}

#[test]
fn another_senders_messages_to_a_flooded_vat_wait_for_one_costly_crank_between_them() {
    let mut cluster = Cluster::new(1, &["probe"], Weather::Calm, 0);
    cluster.fuel = Some(BATCH_FUEL);
    cluster.tell("drill", &vec![Send("hot".into(), vec![Spin]); 100]);
    let tickets: Vec<_> = (0..50).map(|_| cluster.begin("hot", &[Count])).collect();
    tickets.into_iter().for_each(|ticket| _ = cluster.wait(ticket).bytes());
    let spent: u64 = cluster.outputs().map(|outputs| outputs.fuel_used).sum();
    assert!(spent < 3 * CRANK_FUEL, "they waited for {spent}");
}
