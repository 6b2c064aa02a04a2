# In TypeScript, a locale or a time zone was ignored

Reproduction: `ts-locale-ignored`

## How it showed

`toLocaleDateString("en-US", { timeZone: "America/New_York" })` gave the day in UTC, with no error. `Intl` built, and was missing at run time.

## Cause

TypeScript's library declares all of ECMA-402. QuickJS has none of it, and its `toLocale` methods drop their arguments.

## Fix

The build refuses `Intl`, and a locale or options for any built-in method. For packages, whose source it does not read, those methods throw if given either.
With no argument they work as before. Locale data was not added: it would be in every module, and a change of time zone rules would change results.

## Test

`mistakes/locales.ts`, and `deliveries::a_locale_that_the_build_cannot_see_is_refused_and_not_ignored`.

## Cost

Code that named a locale and was content with the engine's own format must drop that argument.
