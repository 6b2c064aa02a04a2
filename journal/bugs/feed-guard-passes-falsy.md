# An `authorize_feed` that gives `undefined` for a stranger lets that stranger read the feed

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/connectors/feed-guard-passes-falsy.py) is expected to fail.

An `authorize_feed` that gives `undefined` for a stranger lets that stranger read the feed (N121).

`return this.readers.get(name)` builds and deploys, and only `false` itself refuses. Control: a row that holds `false`.
