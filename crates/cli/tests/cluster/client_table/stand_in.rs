//! A stand-in for a node, for the cases whose answers a real one gives only after a disaster, or for another app.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use serde_json::{Value, json};

/// Gives `said["answer"]` to every request about an actor, and `said["event"]` in every feed. Returns its URL.
pub fn serve(said: &Value) -> String {
    let (listener, said) = (TcpListener::bind("127.0.0.1:0").unwrap(), said.clone());
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let said = said.clone();
            thread::spawn(move || respond(&socket, &said));
        }
    });
    url
}

fn respond(mut socket: &TcpStream, said: &Value) -> io::Result<()> {
    let mut request = BufReader::new(socket);
    let lines = (&mut request).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
    let head = Vec::from_iter(lines).join("\n").to_lowercase();
    let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let (path, mut answer) = (head.split(' ').nth(1).unwrap_or_default(), said["answer"].clone());
    let start = |status: u64| {
        format!("HTTP/1.1 {status} X\r\ncrank-cluster: a\r\nconnection: crank-direct\r\n")
    };
    if path == "/v1/batch" {
        socket.write_all(format!("{}\r\n", start(200)).as_bytes())?;
        let lines = request.take(length.unwrap_or(u64::MAX)).lines().map_while(Result::ok);
        for (index, _) in lines.filter(|line| line.starts_with('{')).enumerate() {
            answer["index"] = index.into();
            socket.write_all(format!("{answer}\n").as_bytes())?;
        }
        return Ok(());
    }
    io::copy(&mut (&mut request).take(length.unwrap_or(0)), &mut io::sink())?;
    let (status, body) = match path.split('/').nth(2) {
        Some("feeds") => (200, format!("id: c\ndata: {}\n\n: end\n\n", said["event"])),
        Some("actors" | "keys" | "requests") => {
            (answer["status"].as_u64().unwrap(), answer.to_string())
        }
        _ => (200, json!({"nodes": [], "kernels": []}).to_string()),
    };
    socket.write_all(format!("{}\r\n{body}", start(status)).as_bytes())
}
