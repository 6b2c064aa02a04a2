# A deploy that was repeated after a later one got 504 for ever

**Fixed.** An independent check of the core found it.

## How it showed

A deploy was repeated under its key after a rollback. Nine of nine repeats got 504, and were told to send it again.

## Cause

The key was spent, so kernel 0 did nothing. The node saw that the module was not active, and called that unknown.

## Fix

Once kernel 0 has made the release, a module that is no longer active gets 409 `overtaken`. The answer says that it was released and then replaced. The same holds for a rollback.

## Test

`deploys::a_deploy_that_is_repeated_after_a_later_one_has_a_final_answer`. It was not run without the fix, but the reproduction was.

## Cost

None.
