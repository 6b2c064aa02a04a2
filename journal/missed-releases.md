# Missed releases

**Problem.** An installed module was dropped after an hour without a release. But a kernel that is cut off cannot tell that there was none. When it heard of
the release it lacked the module, discarded the error, and ran the new code's messages on the old.

**Decision.** Time alone no longer drops an installed module. The hour starts at the app's next deploy, so an abandoned deploy costs one module until then.
That makes a missing module rare, but lost batches can still cause it. So a release that cannot be taken is saved as pending, and the app's messages from other
kernels are held back as for a failed migration, until the module is deployed again. Announcements name their app, since a kernel must tell a release that it
lacks from an old one whose module it has rightly dropped.

To stop the whole kernel would have been simpler, but would stop other apps too. To send modules on the streams would mend it without an operator, but
a module may have 16 MiB and a window has 4.

**A wrong guess.** Peers used to repeat their releases on the stream to a kernel that had lost batches. The messages that were already on the stream came
first, and met the old code. Releases now travel with the tallies, before the kernel runs anything.
