// Who is looking. The server decides what they may do: this only spares them buttons that would fail.

import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type { Bearer, Role } from "./api/answers";

export const ROLES = {
  read: ["client", "auditor", "admin"],
  call: ["client", "admin"],
  watch: ["auditor", "operator", "admin"],
  audit: ["auditor", "admin"],
  operate: ["operator", "admin"],
  administer: ["admin"],
} satisfies Record<string, Role[]>;

export type Need = keyof typeof ROLES;

export const Session = createContext<Bearer>(null!);

export function useMay(need: Need): boolean {
  const bearer = useContext(Session);
  return bearer.export ? need === "audit" : (ROLES[need] as Role[]).includes(bearer.role);
}

export const useExport = () => useContext(Session).export;
