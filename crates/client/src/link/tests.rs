use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use tokio::time::timeout;

use super::*;

/// Plays a node that is well, but whose first stream leads nowhere.
fn serve(mut socket: &TcpStream, is_first: &AtomicBool) -> std::io::Result<()> {
    let mut lines = BufReader::new(socket).lines().map_while(Result::ok);
    if lines.next().is_some_and(|line| line.starts_with("GET")) {
        socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")?;
    } else if !is_first.swap(false, Relaxed) {
        socket.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        for (index, _) in lines.by_ref().filter(|line| line.starts_with('{')).enumerate() {
            writeln!(socket, r#"{{"index":{index},"status":200,"result":1}}"#)?;
        }
    }
    lines.for_each(drop);
    Ok(())
}

#[tokio::test]
async fn a_node_that_leaves_many_requests_unanswered_is_passed_over_though_it_is_healthy() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(move || serve(&socket, &AtomicBool::new(true)));
        }
    });
    let metronome = Metronome::new(crate::PACKETS_PER_S);
    let link = Link::new(endpoint, Arc::new(Shared::new(metronome)));
    let mut probe = Probe::of(link.endpoint(), 10 * DEAD_AFTER).await.unwrap();
    // That gives probes the most time, for a busy machine.
    probe.latency = TRIAL_PAUSE_MAX;
    link.accept(probe);
    let link = Arc::new(link);
    for (attempts, is_responsive) in [(1, true), (UNHEARD_ATTEMPTS_MAX, false)] {
        for link in vec![link.clone(); attempts as usize] {
            let (request, deadline) =
                (Request::view("firm", "f1", "cash"), Instant::now() + DEAD_AFTER);
            tokio::spawn(async move { link.attempt(&request, deadline).await });
        }
        sleep(TICK).await;
        while !link.is_silent() || link.line.suspect.load(Relaxed) {
            sleep(TICK / 5).await;
        }
        assert_eq!(link.is_responsive(), is_responsive);
    }
}

#[tokio::test]
async fn a_stream_that_is_dead_is_replaced_though_its_node_is_well() {
    static IS_FIRST: AtomicBool = AtomicBool::new(true);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(move || serve(&socket, &IS_FIRST));
        }
    });
    let metronome = Metronome::new(crate::PACKETS_PER_S);
    let link = Link::new(endpoint, Arc::new(Shared::new(metronome)));
    link.accept(Probe::of(link.endpoint(), 10 * DEAD_AFTER).await.unwrap());
    // Each attempt expires long before the stream is given up.
    let answered = async {
        let request = Request::view("firm", "f1", "cash");
        while link.attempt(&request, Instant::now() + 10 * TICK).await.is_err() {
            sleep(6 * TICK).await;
        }
    };
    timeout(10 * DEAD_AFTER, answered).await.unwrap();
}

#[tokio::test]
async fn a_node_that_has_no_room_for_a_stream_is_not_called_silent() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    let refuse = |socket: TcpStream| {
        let mut lines = BufReader::new(&socket).lines().map_while(Result::ok);
        let status = if lines.next().is_some_and(|it| it.starts_with("GET")) { 200 } else { 429 };
        let body = r#"{"status":429,"code":"rate_limited","outcome":"refused","detail":""}"#;
        let head = format!("HTTP/1.1 {status} X\r\nconnection: crank-direct");
        let _ = write!(&socket, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        lines.for_each(drop);
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| drop(thread::spawn(move || refuse(it))));
    });
    let link = Link::new(endpoint, Arc::new(Shared::new(Metronome::new(crate::PACKETS_PER_S))));
    let mut probe = Probe::of(link.endpoint(), 10 * DEAD_AFTER).await.unwrap();
    probe.latency = TRIAL_PAUSE_MAX;
    link.accept(probe);
    for _ in 0..2 {
        let told = link.attempt(&Request::view("t", "i", "v"), Instant::now() + DEAD_AFTER).await;
        assert_eq!(told.unwrap_err().code, "rate_limited");
    }
}

#[tokio::test]
async fn nothing_is_sent_on_the_stream_of_a_token_that_has_been_replaced() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint: Endpoint = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(move || serve(&socket, &AtomicBool::new(false)));
        }
    });
    let credentials = crate::Credentials::new(Some("old"), None).unwrap();
    let shared = Arc::new(Shared::new(Metronome::new(crate::PACKETS_PER_S)));
    let link = Link::new(endpoint.with_credentials(&credentials), shared);
    let mut probe = Probe::of(link.endpoint(), 10 * DEAD_AFTER).await.unwrap();
    (probe.latency, probe.is_direct) = (TRIAL_PAUSE_MAX, true);
    link.accept(probe);
    let request = Request::view("firm", "f1", "cash");
    let attempt = || link.attempt(&request, Instant::now() + DEAD_AFTER);
    assert!(matches!(tokio::join!(attempt(), attempt()), (Ok(_), Ok(_))));

    credentials.set_token("new").unwrap();
    assert_eq!(attempt().await.unwrap_err().code, "unreachable");
    let answered = async {
        while attempt().await.is_err() {
            sleep(TICK).await;
        }
    };
    timeout(10 * DEAD_AFTER, answered).await.unwrap();
}
