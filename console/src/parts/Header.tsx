// The bar above every page: where to go, the search box, and who is looking.

import { useContext, useLayoutEffect, useRef } from "preact/hooks";
import { token } from "../api/client";
import { useIncidents, useWatched } from "../cluster/watch";
import { placeOf } from "../places";
import { Session } from "../session";
import { clock, count, plain, sentence } from "../words";

export const Logo = () => (
  <svg class="logo" viewBox="0 0 20 20" aria-hidden="true">
    <circle cx="10" cy="10" r="8" />
    <path d="M10 10l5.5-5.5" />
  </svg>
);

export function Header({ page }: { page: string }) {
  const bearer = useContext(Session);
  const [cluster, incidents] = [useWatched().data?.cluster, useIncidents().data];
  const open = incidents ? incidents.stalled.length + incidents.letters.length : 0;
  const here = (name: string) => (name === page ? "page" : undefined);
  const signOut = () => {
    token.forget();
    location.reload();
  };
  return (
    <header class="bar">
      <a class="brand" href="#/">
        <Logo /> Crankworks
      </a>
      <nav>
        <a href="#/" aria-current={here("")}>
          {bearer.export ? "Export" : "Overview"}
        </a>
        {!bearer.export && (
          <>
            {["actors", "tasks", "logs"].map((name) => (
              <a href={`#/${name}`} aria-current={here(name)}>
                {sentence(name)}
              </a>
            ))}
            <a href="#/incidents" aria-current={here("incidents")}>
              Incidents{" "}
              {open > 0 && (
                <span class={`badge ${incidents!.stalled[0] ? "bad" : "warn"}`}>
                  {count(open) + (incidents!.isCut ? "+" : "")}
                </span>
              )}
            </a>
            <a href="#/apps" aria-current={here("apps")}>
              Apps
            </a>
          </>
        )}
      </nav>
      <Search />
      <span class="quiet where">
        {bearer.export && "Offline"}
        {cluster && `${plain(cluster.name)} · node ${cluster.node} · ${clock(cluster.time_ms)} UTC`}
      </span>
      <button onClick={switchTheme} aria-label="Switch between light and dark">
        ◐
      </button>
      {token.get() && (
        <button onClick={signOut} title={`${plain(bearer.principal)}, ${bearer.role}`}>
          Sign out <span class="quiet">{bearer.role}</span>
        </button>
      )}
    </header>
  );
}

function Search() {
  const box = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => {
    const focus = (event: KeyboardEvent) => {
      if (event.key !== "/" || (event.target as Element).closest("input, textarea, dialog")) return;
      event.preventDefault();
      box.current!.focus();
    };
    addEventListener("keydown", focus);
    return () => removeEventListener("keydown", focus);
  }, []);
  const go = (event: Event) => {
    event.preventDefault();
    const input = box.current!;
    const place = placeOf(input.value.trim());
    if (place) {
      location.hash = place;
      input.value = "";
      document.querySelector("main")!.focus({ preventScroll: true });
    } else {
      input.setCustomValidity(
        "Try firm/f1, contract/c1 key K, a request, a delivery (3.812.0), kernel 3 or node 2.",
      );
      input.reportValidity();
    }
  };
  return (
    <form role="search" onSubmit={go}>
      <input
        ref={box}
        type="search"
        aria-label="Go to an actor, request, kernel or node"
        placeholder="Actor, key, request, kernel, node"
        spellcheck={false}
        onInput={() => box.current!.setCustomValidity("")}
      />
      <kbd>/</kbd>
    </form>
  );
}

/** Until its user chooses, the console follows the system. */
export function applyTheme() {
  document.documentElement.style.colorScheme = localStorage.getItem("theme") ?? "";
}

function switchTheme() {
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  const next = (localStorage.getItem("theme") ?? system) === "dark" ? "light" : "dark";
  if (next === system) localStorage.removeItem("theme");
  else localStorage.setItem("theme", next);
  applyTheme();
}
