# A TypeScript method that waits behind `any`, or inside a package, builds with no mark

**Fixed.** An independent check of awaits found it.

K81. The build goes by types, and these hide the wait. Such a method was isolated without its author's knowing, and so failed with `write_conflict` only under load.

**Fix.** It now fails at its first wait, on every run and with no effect, and names the two marks. The build still accepts it: to refuse every call through `any` or into a package would refuse methods that never wait.

**Test.** `awaits::the_same_holds_in_typescript`.
