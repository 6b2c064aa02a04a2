# Behind a proxy, the client of format 5 took a running call for a success

**Fixed.** An independent check of the API found it. `OldClient` needed exact headers, and now goes by those that are missing. See [K35](k35-old-clients-after-upgrade.md). The test is `the_rust_client_of_format_5_gets_no_202_that_it_would_take_for_a_result`. A proxy that adds a `User-Agent` or `Accept` of its own still hides that client.
