//! Lists of actors, of tasks and of log lines.

use crank_kernel::{
    ActorFilter, Answer, Awaited, BatchIndex, CallStage, IdPattern, ListedTask, LogFilter, Query,
    TaskFilter,
};
use probe_actors::Step::{Add, Call, Destroy, Emit, Fetch, Fill, Forward, Refuse, Sleep};

use crate::cluster::Cluster;
use crate::network::Weather::Calm;
use crate::puppets::stage;

fn every(actor_type: &str) -> ActorFilter {
    let (principal, prefix, after) = Default::default();
    let visible = vec![IdPattern::Prefix(String::new())];
    ActorFilter { principal, actor_type: actor_type.into(), prefix, visible, after, most: 100 }
}

fn tasks(cluster: &Cluster, kernel: usize, principal: Option<&str>) -> Vec<ListedTask> {
    let filter =
        TaskFilter { principal: principal.map(Into::into), from: Default::default(), most: 9 };
    let Answer::Tasks(tasks) = cluster.query(kernel, &Query::Tasks(filter)) else { panic!() };
    tasks
}

#[test]
fn actors_are_listed_once_each_in_order_and_without_branches() {
    let mut cluster = Cluster::new(1, &["probe", "tidewater"], Calm, 0);
    let firm = cluster.open_firm(0, (900, 90), true);
    for id in ["b2", "a", "b1", "gone", "b3"] {
        cluster.tell(id, &[Add(1)]);
    }
    cluster.tell("b1", &[Fill(0, 300, 100)]);
    cluster.tell("gone", &[Destroy]);
    let list = |filter| match cluster.query(0, &Query::Actors(Box::new(filter))) {
        Answer::Actors(ids) => ids.join(" "),
        other => panic!("{other:?}"),
    };
    assert_eq!(list(every("firm")), firm);
    let all = every("puppet");
    assert_eq!(list(all.clone()), "a b1 b2 b3");
    assert_eq!(list(ActorFilter { prefix: "b".into(), most: 2, ..all.clone() }), "b1 b2");
    assert_eq!(list(ActorFilter { after: Some("b1".into()), ..all.clone() }), "b2 b3");
    let visible = vec![IdPattern::Exactly("b".into()), IdPattern::Exactly("b2".into())];
    assert_eq!(list(ActorFilter { visible, ..all }), "b2");
}

#[test]
fn a_task_is_listed_with_its_request_and_whoever_now_owes_it_a_reply() {
    let (mut cluster, [a, b, c]) = stage(Calm, 0);
    cluster
        .begin(&a, &[Sleep(5000), Call(b.clone(), vec![Forward(c.clone(), vec![Sleep(60_000)])])]);
    cluster.begin(&b, &[Fetch("GET".into(), "http://example.com/".into(), 60_000)]);
    cluster.drain();
    cluster.pass_time(5000);
    let callees = |task: &ListedTask| {
        let [(Awaited::Reply(call), _)] = task.waits[..] else { panic!("{task:?}") };
        let ask = |kernel| match cluster.query(kernel, &Query::Callees([(task.name, call)].into()))
        {
            Answer::Callees(callees) => callees,
            other => panic!("{other:?}"),
        };
        Vec::from_iter((0..3).flat_map(ask).map(|it| (it.handler.map(|it| it.0.id), it.stage)))
    };
    let [caller, fetcher, sleeper] =
        [0, 1, 2].map(|kernel| tasks(&cluster, kernel, None).remove(0));
    assert!(caller.request.is_some() && caller.last_ran.0 >= caller.began.0 + 5000);
    assert_eq!(callees(&caller), [(Some(c), CallStage::Running)]);
    assert_eq!(callees(&fetcher), [(None, CallStage::Outside)]);
    assert!(
        matches!(sleeper.waits[..], [(Awaited::Sleep, Some(until))] if until.0 == sleeper.began.0 + 60_000)
    );
    assert_eq!(
        (tasks(&cluster, 0, Some("exchange")), tasks(&cluster, 0, Some("other"))),
        (vec![caller], vec![])
    );
}

#[test]
fn log_lines_are_kept_even_from_a_crank_that_fails() {
    let mut cluster = Cluster::new(1, &["probe"], Calm, 0);
    cluster.tell("a", &[Emit("first".into())]);
    let first = cluster.members[0].kernel.batch();
    cluster.perform("b", &[Emit("second".into()), Refuse]).failure();
    let lines = |after, id: Option<&str>| {
        let filter = LogFilter { after, actor_type: Some("puppet".into()), id: id.map(Into::into) };
        let Answer::Logs(page) = cluster.query(0, &Query::Logs(filter)) else { panic!() };
        Vec::from_iter(page.lines.into_iter().map(|line| line.actor.id))
    };
    assert_eq!(lines(BatchIndex(0), None), ["a", "b"]);
    assert_eq!(lines(BatchIndex(0), Some("a")), ["a"]);
    assert_eq!(lines(first, None), ["b"]);
}

#[test]
fn a_page_of_tasks_and_its_callees_cost_the_same_beside_any_backlog() {
    let [few, many] = [100, 2000].map(|count| {
        let mut cluster = Cluster::new(1, &["probe", "mill"], Calm, 0);
        for firm in ["firm/payer", "firm/payee"] {
            cluster.call(firm, "fund", &("other", 1)).bytes();
        }
        cluster.pull("puppet/paused", crank_kernel::Command::Pause);
        let deal = ("payer", "payee", cluster.time.0 + 3_600_000);
        for nth in 0..count {
            cluster.begin(&format!("p{nth}"), &[Sleep(5000), Call("paused".into(), vec![Add(1)])]);
            cluster.start("firm/deal", "settle", &deal);
            cluster.step();
        }
        cluster.pass_time(5000);
        let (kernel, mut fuel) = (&cluster.members[0].kernel, 0);
        let (mut from, mut calls, mut listed) = (Default::default(), Vec::new(), 0);
        for principal in [None, Some("exchange"), Some("another")] {
            let filter = TaskFilter { principal: principal.map(Into::into), from, most: 10 };
            let page = kernel.query_counting(&Query::Tasks(filter), &mut fuel).unwrap();
            let Answer::Tasks(page) = page else { panic!("{page:?}") };
            for task in page {
                (from, listed) = ((task.began, task.name.1 + 1), listed + 1);
                if let [(Awaited::Reply(call), _)] = task.waits[..] {
                    calls.push((task.name, call));
                }
            }
        }
        let callees = Query::Callees(calls.into_iter().collect());
        let Answer::Callees(callees) = kernel.query_counting(&callees, &mut fuel).unwrap() else {
            panic!()
        };
        assert_eq!((listed, callees.len()), (20, 10));
        assert!(callees.iter().all(|it| it.stage == CallStage::Paused));
        fuel
    });
    assert_eq!(few, many);
}
