# A slow trace never reached a client

**Fixed.** An independent check of the clients gave the lead.

- **The cause.** A node takes up to 30 s. Python and TypeScript gave each attempt 15 s, and Rust 3 s, whatever the timeout.
- **The fix.** A trace or a read at a snapshot may take as long as the node does, within the client's timeout.
- **The test.** The row `TracesSlowly` of the table in `client_cases.rs`.
- **The cost.** A frozen node holds such a request up for longer.
