#!/usr/bin/env python3
"""A node is stopped for 0.6 s while a client keeps an idle connection to it. Long afterwards a pause is confirmed, and only then is a
resume sent over that connection. It counts as 0.6 s old, so it is refused as `overtaken` by the pause, and the vat stays paused."""
from lib import *
import sys, traceback
def end(code, words):
    c.stop(); shutil.rmtree(c.dir, ignore_errors=True)
    print(("OK:", "BUG:", "SET-UP FAILED:")[code], words, flush=True); os._exit(code)
sys.excepthook = lambda *e: (traceback.print_exception(*e), end(2, repr(e[1])))
c = Cluster("target/bugs/fresh-command-called-overtaken", base=9340); c.start(); assert c.ready(); c.deploy()
kept = http.client.HTTPConnection("127.0.0.1", c.port(3), timeout=15)
def over_kept(method, path, body=None):
    kept.request(method, path, body and json.dumps(body)); answer = kept.getresponse()
    return answer.status, answer.read().decode()
assert over_kept("GET", "/healthz")[0] == 200
c.p[3].send_signal(signal.SIGSTOP); time.sleep(.6); c.p[3].send_signal(signal.SIGCONT)
time.sleep(3); assert c.ready()
vat = {"vat": "firm/a"}
assert c.req("POST", "/v1/vats/pause", vat)[0] == 200
status, words = over_kept("POST", "/v1/vats/resume", vat)
assert status in (200, 409), (status, words)
end(1, words) if status == 409 else end(0, "the resume took effect")
