// Links to the branches of a split actor.

import { to } from "../places";

/** Each branch is on the kernel of its place in the list. */
export function Branches({ names }: { names: string[] }) {
  return (
    <div class="buttons padded">
      <span>It has a branch on</span>
      {names.map((name, kernel) => (
        <a key={name} href={to.actor(name)} aria-label={`Branch on kernel ${kernel}`}>
          kernel {kernel}
        </a>
      ))}
    </div>
  );
}
