"""A small S3 in memory, on loopback, whose requests can be made to fail."""

import hashlib
import os
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

CODES = {
    403: "AccessDenied",
    404: "NoSuchKey",
    409: "ConditionalRequestConflict",
    412: "PreconditionFailed",
    500: "InternalError",
    503: "SlowDown",
}


def error(status: int) -> tuple[int, bytes]:
    return status, f"<Error><Code>{CODES[status]}</Code></Error>".encode()


def tag(file: bytes) -> str:
    return f'"{hashlib.md5(file).hexdigest()}"'


class Bucket:
    """`fault(method, path)` may give a status, or what befalls a request that is carried out: `500`, `drop` or `cut`."""

    def __init__(self, port: int = 18900) -> None:
        self.files: dict[str, bytes] = {}
        self.fault: Callable[[str, str], int | str | None] = lambda method, path: None
        self.page, self.lock, bucket = 1000, threading.Lock(), self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self) -> None:
                bucket.answer(self)

            do_PUT = do_POST = do_DELETE = do_GET

            def log_message(self, *_: object) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_: object) -> None:
                pass

        threading.Thread(
            target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True
        ).start()
        # An endpoint and static keys, so that no program asks any other host.
        for name in [
            it for it in os.environ if it.startswith("AWS_") or it.lower().endswith("_proxy")
        ]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT=f"http://127.0.0.1:{port}",
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
            AWS_REGION="us-east-1",
        )

    def answer(self, request: BaseHTTPRequestHandler) -> None:
        size = int(request.headers.get("content-length", 0))
        body = request.rfile.read(size)
        fault = self.fault(request.command, unquote(request.path)) if len(body) == size else 500
        with self.lock:
            status, text = error(fault) if isinstance(fault, int) else self.carry_out(request, body)
        if fault == "500":
            status, text = error(500)
        request.close_connection = fault in ("drop", "cut")
        if fault == "drop":
            return
        request.send_response(status)
        request.send_header("ETag", tag(body if request.command == "PUT" else text))
        request.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        request.send_header("Content-Length", str(len(text)))
        request.end_headers()
        request.wfile.write(text[: len(text) // 2] if fault == "cut" else text)

    def carry_out(self, request: BaseHTTPRequestHandler, body: bytes) -> tuple[int, bytes]:
        url = urlsplit(request.path)
        name, query = unquote(url.path).strip("/"), dict(parse_qsl(url.query))
        found = self.files.get(name)
        if "list-type" in query:
            after = query.get("continuation-token") or query.get("start-after", "")
            keys = (
                it[len(name) + 1 :]
                for it in self.files
                if it.startswith(f"{name}/{query.get('prefix', '')}")
            )
            later = sorted(it for it in keys if it > after)
            text = "".join(
                f"<Contents><Key>{it}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                for it in later[: self.page]
            )
            if len(later) > self.page:
                text += f"<IsTruncated>true</IsTruncated><NextContinuationToken>{later[self.page - 1]}</NextContinuationToken>"
            return 200, f"<ListBucketResult>{text}</ListBucketResult>".encode()
        if request.command == "GET":
            return error(404) if found is None else (200, found)
        if request.command == "PUT":
            wanted = request.headers.get("If-Match")
            if (
                request.headers.get("If-None-Match")
                and found is not None
                or wanted
                and wanted != tag(found or b"")
            ):
                return error(412)
            self.files[name] = body
            return 200, b""
        if request.command == "POST":
            keys = [it.split("</Key>")[0] for it in body.decode().split("<Key>")[1:]]
            for key in keys:
                self.files.pop(f"{name}/{key}", None)
            return (
                200,
                f"<DeleteResult>{''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in keys)}</DeleteResult>".encode(),
            )
        self.files.pop(name, None)
        return 204, b""
