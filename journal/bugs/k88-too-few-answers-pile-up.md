# The test of the bound on unread answers failed now and then

**Fixed.** CI showed it twice under load: `a_principal_has_only_so_many_bytes_of_answers_unread` waited in vain for a single read to be withheld. The test was wrong, and the bound held.

The test leaves 1,200 large answers unread. About 535 fill the principal's 64 MiB, and the others are withheld. A chunk counts until its socket has taken all of it, and a socket takes a few MiB.
If a stream's last chunk is small, and leaves after the last reply, there is room again for good. The single read then fits.

The first guess was that a busy kernel refused the reads. In 22 runs under load that counted the statuses, none was refused for any other reason than the bound.
The first remedy was to open further streams. That failed in 8 of 30 runs: each new stream filled the room with 18 answers, which its own socket then took.

Now each round of the test sends the same 1,200 reads, and demands that the bound acts within them, that another principal is served, and that the room comes back. One of the rounds must withhold the single read.
Twenty runs under the same load passed.
