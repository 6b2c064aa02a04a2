# The table of deliveries lost the trades with a busy actor

- **Found by** an independent check of closes and audits.
- **It showed** as 6 of 2,373 payments in the manual's query, and 688 requests with no key.
- **Cause.** A moved request is answered by a part's commit, which named no handler. A key was looked up only if the first crank had admitted the request.
- **Fix.** That commit names the handler. The tables follow each request by its id from its input to its answer, and give the admitting and the answering row its key, actor, method and argument. That covers forwards too.
- **Test.** `each_answered_request_has_one_row_with_its_key_method_and_result` in `audit/tests/explain/stories.rs`.
- **Cost.** Each thread reads an earlier segment for the requests that were open where it began.
