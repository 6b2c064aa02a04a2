"""Prints its URL, and then each span that it is sent as a line of JSON.

It also stands in for a server that actors call, and answers with the trace context that it got.
"""

import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from google.protobuf.json_format import MessageToDict
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        context = f"{self.headers['traceparent']} {self.headers['tracestate']}"
        self.wfile.write(f"HTTP/1.0 200 OK\r\n\r\n{context}".encode())

    def do_POST(self) -> None:
        assert (self.path, self.headers["content-type"]) == ("/v1/traces", "application/x-protobuf")
        body = self.rfile.read(int(self.headers["content-length"]))
        for resource in ExportTraceServiceRequest.FromString(body).resource_spans:
            for span in (span for scope in resource.scope_spans for span in scope.spans):
                attributes = [*resource.resource.attributes, *span.attributes]
                members = {
                    it.key: next(iter(MessageToDict(it.value).values())) for it in attributes
                }
                members |= {"trace": span.trace_id.hex(), "name": span.name}
                members |= {"id": span.span_id.hex(), "parent": span.parent_span_id.hex()}
                sys.stdout.write(json.dumps(members) + "\n")
        sys.stdout.flush()
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n")


server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
print(f"http://127.0.0.1:{server.server_port}", flush=True)
sys.stdin.read()
