//! A bucket that refuses, throttles or is slow, played by a scripted server on loopback.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::{sleep, spawn};
use std::time::Duration;

use super::{Bucket, Retries};
use crate::{ObjectStore, Store};

impl Bucket {
    pub fn in_memory() -> Self {
        let store = Arc::new(object_store::memory::InMemory::new());
        Self {
            client: store.clone(),
            uploads: store,
            timeout: Duration::from_secs(60),
            heeds_conditions: Arc::default(),
        }
    }
}

/// A request whose body has been read.
struct Request {
    /// Its first line and headers.
    head: String,
    socket: TcpStream,
}

impl Request {
    fn read(socket: TcpStream) -> Self {
        let (mut reader, mut head) = (BufReader::new(socket), String::new());
        while !head.ends_with("\r\n\r\n") {
            assert!(reader.read_line(&mut head).unwrap() > 0);
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        reader.read_exact(&mut vec![0; length.map_or(0, |it| it.parse().unwrap())]).unwrap();
        Self { head, socket: reader.into_inner() }
    }

    fn begin(&mut self, status: u16, length: usize) {
        let headers = "ETag: \"1\"\r\nConnection: close\r\nContent-Length";
        write!(self.socket, "HTTP/1.1 {status} -\r\n{headers}: {length}\r\n\r\n").unwrap();
    }

    fn fail(mut self, status: u16, code: &str) {
        let body = format!("<Error><Code>{code}</Code></Error>");
        self.begin(status, body.len());
        self.socket.write_all(body.as_bytes()).unwrap();
    }
}

fn serve(mut answer: impl FnMut(Request) + Send + 'static) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    spawn(move || listener.incoming().for_each(|socket| answer(Request::read(socket.unwrap()))));
    address
}

fn store(server: SocketAddr, retries: Retries, timeout: &str) -> ObjectStore {
    let endpoint = format!("http://{server}");
    let variables = [
        ("AWS_ENDPOINT_URL", &*endpoint),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
        ("AWS_TIMEOUT", timeout),
    ];
    let variables = variables.into_iter().map(|(name, value)| (name.into(), value.into()));
    ObjectStore::in_bucket(Bucket::configure("books/~ada//2027/", retries, variables).unwrap())
}

#[test]
fn an_upload_has_the_checksum_that_an_object_lock_requires_and_the_prefix_as_typed() {
    let (heard, heads) = std::sync::mpsc::channel();
    let server = serve(move |mut request| {
        request.begin(200, 0);
        heard.send(request.head).unwrap();
    });
    store(server, Retries::Few, "30s").put("a", "".into()).unwrap();
    let head = heads.recv().unwrap();
    assert!(head.starts_with("PUT /books/~ada/2027/a "), "{head}");
    assert!(head.contains("x-amz-checksum-sha256: 47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU="));
    assert_eq!(head.matches("x-amz-sdk-checksum-algorithm: SHA256").count(), 1, "{head}");
    assert!(head.contains(";x-amz-sdk-checksum-algorithm"), "S3 refuses it unsigned: {head}");
}

#[test]
fn a_conflict_is_not_taken_for_a_file_that_exists() {
    let server = serve(|request| match request.head.contains("/old ") {
        true => request.fail(412, "PreconditionFailed"),
        false => request.fail(409, "ConditionalRequestConflict"),
    });
    let store = store(server, Retries::Few, "30s");
    assert_eq!(store.put_new("old", "a".into()), Ok(false));
    let error = store.put_new("new", "a".into()).unwrap_err().to_string();
    assert!(error.contains("ConditionalRequestConflict") && !error.contains("exists"), "{error}");
}

#[test]
fn a_missing_bucket_is_not_taken_for_a_missing_file() {
    let get = |code| store(serve(move |it| it.fail(404, code)), Retries::Few, "30s").get("a");
    assert_eq!(get("NoSuchKey"), Ok(None));
    assert!(get("NoSuchBucket").unwrap_err().to_string().contains("NoSuchBucket"));
    assert!(get("a proxy has no route").is_err());
}

#[test]
fn an_error_names_its_cause() {
    // The port is ours, and nothing listens on it.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let error = store(socket.local_addr().unwrap(), Retries::Few, "30s").get("a").unwrap_err();
    assert!(error.to_string().contains("Connection refused"), "{error}");
}

#[test]
fn a_command_outlasts_throttling_that_a_node_reports() {
    let get = |retries| {
        let mut refusals = 0..5;
        let server = serve(move |mut request| match refusals.next() {
            Some(_) => request.fail(503, "SlowDown"),
            None => request.begin(200, 0),
        });
        store(server, retries, "30s").get("a")
    };
    assert!(get(Retries::Few).unwrap_err().to_string().contains("SlowDown"));
    assert_eq!(get(Retries::Many), Ok(Some("".into())));
}

#[test]
fn a_transfer_may_take_longer_than_the_timeout() {
    const PARTS: usize = 50;
    const PART: [u8; 8192] = [7; _];
    let mut has_file = false;
    let slow = move |mut request: Request| {
        let is_upload = request.head.starts_with("PUT");
        if is_upload && std::mem::replace(&mut has_file, true) {
            return request.fail(412, "PreconditionFailed");
        }
        if is_upload {
            sleep(Duration::from_millis(50) * PARTS as u32);
            return request.begin(200, 0);
        }
        request.begin(200, PARTS * PART.len());
        for _ in 0..PARTS {
            sleep(Duration::from_millis(50));
            request.socket.write_all(&PART).unwrap();
        }
    };
    let store = move || store(serve(slow), Retries::Few, "2s");
    let upload = spawn(move || store().put_new("a", PART.repeat(PARTS).into()));
    assert!(store().get("a").unwrap().is_some_and(|file| file == PART.repeat(PARTS)));
    assert_eq!(upload.join().unwrap(), Ok(true));
}

#[test]
fn a_bucket_that_never_answers_times_out() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let store = store(listener.local_addr().unwrap(), Retries::Few, "100ms");
    for error in [store.put("a", "a".into()).unwrap_err(), store.get("a").unwrap_err()] {
        assert!(error.to_string().contains("timed out"), "{error}");
    }
}

#[test]
fn a_page_that_is_no_listing_is_not_taken_for_an_empty_folder() {
    let list = |body: &'static str| {
        let server = serve(move |mut request| {
            request.begin(200, body.len());
            request.socket.write_all(body.as_bytes()).unwrap();
        });
        store(server, Retries::Few, "30s").list("history")
    };
    assert_eq!(list("<ListBucketResult></ListBucketResult>"), Ok(Vec::new()));
    assert!(list("<html><body>Back soon</body></html>").is_err());
    assert!(list("<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>").is_err());
}

fn configure(path: &str, variables: &[(&str, &str)]) -> Result<Bucket, crate::StoreError> {
    let keys = [("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")];
    let variables = variables.iter().chain(&keys).map(|&(name, value)| (name.into(), value.into()));
    Bucket::configure(path, Retries::Few, variables)
}

#[test]
fn a_virtual_hosted_endpoint_serves_only_the_bucket_that_it_names() {
    for variable in ["AWS_ENDPOINT", "AWS_ENDPOINT_URL_S3"] {
        for endpoint in ["https://books.s3.example", "http://127.0.0.1:9/books/"] {
            let variables = [(variable, endpoint), ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true")];
            configure("books/monday", &variables).unwrap();
            for other in ["offsite/monday", "book"] {
                let refusal = configure(other, &variables).unwrap_err().to_string();
                assert!(refusal.contains("is not this bucket's"), "{refusal}");
            }
        }
    }
}

#[test]
fn a_bundle_of_authorities_that_cannot_be_used_is_named() {
    let empty = tempfile::NamedTempFile::new().unwrap();
    for file in [empty.path().to_owned(), empty.path().join("absent")] {
        let refusal = configure("books", &[("AWS_CA_BUNDLE", file.to_str().unwrap())]);
        assert!(refusal.unwrap_err().to_string().starts_with("AWS_CA_BUNDLE"));
    }
}

#[test]
fn a_bucket_that_ignores_conditions_is_refused_by_that_name() {
    let careless = store(serve(|mut request| request.begin(200, 0)), Retries::Few, "30s");
    for _ in 0..2 {
        let refusal = careless.put_new("a", "".into()).unwrap_err().to_string();
        assert!(refusal.contains("ignores conditional writes"), "{refusal}");
    }
}
