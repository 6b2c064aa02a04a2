# Sign-on and tracing departed from the manual in six ways

An independent check of the guards found them.

| What showed | Now | Test |
|---|---|---|
| With `principal = "a{sub}"`, the user `dmin` was `admin` | A template gives one name for only one set of values. The fixed text ends in a separator, claims have one between them, and a value cannot hold the one that follows it | `rules_that_would_mislead_are_refused`, `two_claims_never_give_the_name_of_two_others` |
| Two numbers beyond 64 bits gave one principal | A number that was rounded is refused | `a_token_is_rejected_with_its_reason` |
| A logout token was accepted | A token that names another use is refused | `only_an_access_tokens_type_is_accepted` |
| ES512 was refused | It is checked with the crate `p521`, since `ring` lacks that curve | `a_new_key_works_at_once_and_an_outage_stops_no_token` |
| `tracestate` was dropped | It travels with the trace's context, up to 512 bytes | `a_trace_crosses_kernels_and_reaches_the_outside_and_changes_no_hash` |
| `service.name` in `OTEL_RESOURCE_ATTRIBUTES` was replaced | The default is used only if neither variable names one | `a_service_keeps_the_name_among_its_attributes` |

`p521` brings twelve small crates with it.
