// The console: finds out who is looking, and shows the page that the address names.

import { render } from "preact";
import { useEffect, useErrorBoundary, useState } from "preact/hooks";
import type { Bearer } from "./api/answers";
import { adoptCarriedKeys } from "./api/call";
import { lapses, Problem, token } from "./api/client";
import { useGet } from "./api/query";
import { useWatched, Watch } from "./cluster/watch";
import { ActorPage } from "./pages/Actor";
import { ActorsPage } from "./pages/Actors";
import { AppsPage } from "./pages/Apps";
import { ExportPage } from "./pages/Export";
import { IncidentsPage } from "./pages/Incidents";
import { KernelPage } from "./pages/Kernel";
import { KeyPage } from "./pages/Key";
import { LogsPage } from "./pages/Logs";
import { NodePage } from "./pages/Node";
import { OverviewPage } from "./pages/Overview";
import { RequestPage } from "./pages/Request";
import { SignIn } from "./pages/SignIn";
import { TasksPage } from "./pages/Tasks";
import { Alarms } from "./parts/Alarms";
import { applyTheme, Header } from "./parts/Header";
import { Empty, Loaded, Trouble } from "./parts/Panel";
import { usePlace } from "./places";
import { Session, useExport } from "./session";
import "./style/base.css";
import "./style/parts.css";
import "./style/cluster.css";
import "./style/history.css";

function Door() {
  const [refusal, setRefusal] = useState<Problem | null>(null);
  useEffect(() => {
    lapses.addEventListener("lapse", (event) => {
      token.forget();
      // Requests that follow have no token, and must not hide why.
      setRefusal((first) => first ?? (event as CustomEvent<Problem>).detail);
    });
  }, []);
  return refusal ? <SignIn refusal={refusal} given={() => setRefusal(null)} /> : <Console />;
}

function Console() {
  const bearer = useGet<Bearer>("/v1/token");
  if (!bearer.data) {
    return (
      <main>
        <Loaded query={bearer}>{() => null}</Loaded>
      </main>
    );
  }
  return (
    <Session.Provider value={bearer.data}>
      <Watch>
        <Frame />
      </Watch>
    </Session.Provider>
  );
}

function Frame() {
  const place = usePlace();
  const name = JSON.stringify(place);
  useEffect(() => scrollTo(0, 0), [name]);
  return (
    <>
      <div class="above">
        <Header page={place[0] ?? ""} />
        <Alarms />
      </div>
      <main tabIndex={-1} class={useWatched().problem ? "cut-off" : ""}>
        <Guarded key={name} place={place} />
      </main>
    </>
  );
}

/** A page that breaks must not take the alarms with it. */
function Guarded({ place }: { place: string[] }) {
  const [error, again] = useErrorBoundary();
  if (!error) return <Page place={place} />;
  const problem = new Problem(0, "console_error", `this page could not be drawn: ${error}`);
  return <Trouble problem={problem} again={again} />;
}

function Page({ place }: { place: string[] }) {
  const [page = "", first, second, third] = place;
  const [isLive, isNumber] = [!useExport(), /^\d+$/.test(first)];
  if (page === "") return isLive ? <OverviewPage /> : <ExportPage />;
  if (page === "kernels" && isNumber) return <KernelPage id={+first} />;
  if (page === "actors" && second) return <ActorPage type={first} id={second} at={third} />;
  if (page === "requests" && first) return <RequestPage subject={first} />;
  if (page === "nodes" && isNumber && isLive) return <NodePage id={+first} />;
  if (page === "actors" && isLive) return <ActorsPage type={first} />;
  if (page === "keys" && third) return <KeyPage place={place.slice(1)} />;
  if (page === "tasks" && isLive) return <TasksPage />;
  if (page === "logs" && isLive) return <LogsPage of={first} />;
  if (page === "incidents" && isLive) return <IncidentsPage />;
  if (page === "apps" && isLive) return <AppsPage />;
  return (
    <Empty>
      There is no such page. <a href="#/">Go to the front</a>
    </Empty>
  );
}

applyTheme();
adoptCarriedKeys();
render(<Door />, document.getElementById("console")!);
