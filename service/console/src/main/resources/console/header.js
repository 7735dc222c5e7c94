// The navigation bar. Rarely used pages are in a menu, so that it has one row from a width of 1260 px.

import { signOut } from "./api.js";
import { describeAuthority } from "./authority.js";
import { createButton, createElement } from "./dom.js";
import { PAGES } from "./pages.js";
import { createSearchBox } from "./search-box.js";

function createMenu(links) {
  const menu = createElement(
    "details",
    { class: "menu" },
    createElement("summary", {}, "More"),
    createElement("div", { onclick: () => menu.removeAttribute("open") }, links),
  );
  menu.addEventListener("focusout", (event) => {
    menu.open &&= menu.contains(event.relatedTarget) || menu.matches(":hover");
  });
  return menu;
}

export function createHeader(user) {
  const links = [...PAGES]
    .filter(([, page]) => page.title)
    .map(([name, page]) => ({ name, page, element: createElement("a", { href: `#${name}` }, page.title) }));
  const listLinks = (isInMenu) =>
    links.filter((link) => Boolean(link.page.isInMenu) === isInMenu).map((link) => link.element);
  const status = createElement("a", { class: "status", href: "#health" });
  const userLabel = createElement("strong", { class: "user" }, user.name);
  return {
    element: createElement(
      "header",
      {},
      createElement("img", { src: "/console/icon.svg", alt: "", width: 24 }),
      createElement("nav", {}, listLinks(false), createMenu(listLinks(true))),
      createSearchBox(),
      status,
      userLabel,
      createButton("Sign out", () => signOut("")),
    ),
    selectPage(name) {
      for (const link of links) {
        link.element.classList.toggle("active", link.name === name);
      }
    },
    /** `heartbeat` is null while there is no current data. */
    showHeartbeat(heartbeat) {
      const { id, freshStationCount, stationCount } = heartbeat?.replica ?? {};
      userLabel.title = `${user.name}: ${describeAuthority(user)}`;
      status.textContent = heartbeat ? `${freshStationCount}/${stationCount} fresh` : "No current data";
      status.title = heartbeat ? `Stations with fresh readings, according to replica ${id}` : "";
      status.classList.toggle("warning", !heartbeat || freshStationCount < stationCount);
      for (const link of links) {
        link.element.dataset.count = heartbeat?.[link.page.counter] ?? 0;
      }
    },
  };
}
