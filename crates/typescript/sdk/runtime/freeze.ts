// The objects that were in an actor's fields when its handler began to wait.
//
// The fields are read anew after a wait, so a change to one of their old objects would be lost. Those are therefore
// frozen, and may have no stored member that could change all the same.

import { proxies } from "./ambient.ts";

const { propertyIsEnumerable, __lookupGetter__: getterOf } = Object.prototype as any;

/** `passed` has the objects that were found frozen. Their author may have frozen them, and not in depth. */
export function freeze(value: any, passed?: Set<object>): void {
  // Bytes are never stored, and cannot be frozen.
  if (typeof value !== "object" || value === null || ArrayBuffer.isView(value)) return;
  if (Object.isFrozen(value)) {
    if ((passed ??= new Set()).has(value)) return;
    passed.add(value);
  }
  if (Array.isArray(Object.freeze(value))) for (let index = 0; index < value.length; index++) freeze(value[index], passed);
  else for (const name in value) freeze(value[name], passed);
}

/** Throws unless a member that is being stored is a plain value of its holder's own, or is absent for good. */
export function checkPlain(holder: object, name: string | number): void {
  if (!proxies.has(holder) && (propertyIsEnumerable.call(holder, name) ? !getterOf.call(holder, name) : staysAbsent(holder, name))) return;
  throw new TypeError(`\`${name}\` comes from a getter, a proxy or a prototype, so a later change to it would not be stored: put a plain copy of its object in the field`);
}

/** A prototype that is no class's may yet gain the member. */
function staysAbsent(holder: object, name: string | number): boolean {
  return !(name in holder) && Object.hasOwn(Object.getPrototypeOf(holder) ?? Object.prototype, "constructor");
}
