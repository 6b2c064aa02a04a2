//! A stand-in for a node, whose responses a test can hold back or replace.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use serde_json::{Value, json};

/// Is given a request's path, or a line of a batch, and may wait. Returns the JSON to answer with, if not the usual.
type Script = dyn Fn(&str) -> Option<Value> + Send + Sync;

/// Serves for as long as the process lives, and returns its URL.
pub fn serve(
    cluster: &'static str,
    script: impl Fn(&str) -> Option<Value> + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let script: Arc<Script> = Arc::new(script);
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let script = script.clone();
            thread::spawn(move || respond(&socket, cluster, &*script));
        }
    });
    url
}

fn respond(mut socket: &TcpStream, cluster: &str, script: &Script) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut lines = BufReader::new(socket).lines().map_while(Result::ok);
    let head: Vec<_> = lines.by_ref().take_while(|line| !line.is_empty()).collect();
    let Some(path) = head.first().and_then(|line| line.split(' ').nth(1)) else { return Ok(()) };
    let body = script(path).unwrap_or_else(|| json!({"nodes": [], "kernels": []}));
    let head =
        format!("HTTP/1.1 200 OK\r\ncrank-cluster: {cluster}\r\nconnection: crank-direct\r\n\r\n");
    socket.write_all(head.as_bytes())?;
    if path != "/v1/batch" {
        return socket.write_all(body.to_string().as_bytes());
    }
    for (index, line) in lines.filter(|line| line.starts_with('{')).enumerate() {
        let mut answer = script(&line).unwrap_or_else(|| json!({"status": 200, "result": cluster}));
        answer["index"] = index.into();
        socket.write_all(format!("{answer}\n").as_bytes())?;
    }
    Ok(())
}
