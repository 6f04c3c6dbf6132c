// The tree of disks, snapshots and clones. A fleet has tens of thousands, so a branch is fetched and
// built only when it is open.

import { byId, bytes, count, el, fillTable, link, searchIn } from "./dom.js";

const SHOWN_MAX = 50;
const opened = new Set();
let get, disks, clonesOf;

export async function loadLineage(getter) {
  get = getter;
  const first = !disks;
  disks = await get("/v1/disks?usage=skip");
  clonesOf = new Map(disks.map((disk) => [disk.id, []]));
  for (const disk of disks) clonesOf.get(disk.parent?.id)?.push(disk);
  if (first && disks.length) opened.add(roots()[0].id);
  drawLineage();
}

function roots() {
  const found = disks.filter((disk) => !clonesOf.has(disk.parent?.id));
  return found.sort((a, b) => clonesOf.get(b.id).length - clonesOf.get(a.id).length);
}

export function drawLineage() {
  if (!disks) return;
  const [isSearch, isWanted] = [byId("find-disk").value.trim() !== "", searchIn("find-disk")];
  const shown = isSearch ? disks.filter((disk) => isWanted(disk.name)) : roots();
  // A search covers every disk, and the table that it stands in for only the busiest.
  if (!byId("find-disk").hidden) [byId("found").hidden, byId("loads").hidden] = [!isSearch, isSearch];
  fillTable("found", ["Disk", " Size"], shown.slice(0, SHOWN_MAX).map((disk) => [link("disk", disk.name), bytes(disk.size)]), "No disk has that in its name.");
  byId("disk-count").textContent = count(disks.length, "disk");
  byId("lineage").replaceChildren(...(shown.length ? list(shown, true) : [remark("No disks.")]));
}

const remark = (text) => el("span", { class: "muted" }, text);

function list(some, withOrigin) {
  const hidden = some.length - SHOWN_MAX;
  const shown = some.slice(0, SHOWN_MAX).map((disk) => branch(disk, withOrigin));
  return hidden > 0 ? [...shown, remark(`and ${count(hidden, "more disk")}`)] : shown;
}

function branch(disk, withOrigin) {
  const clones = clonesOf.get(disk.id) ?? [];
  const facts = [
    bytes(disk.size),
    clones.length && count(clones.length, "clone"),
    withOrigin && disk.parent && `from ${[disk.parent.disk, disk.parent.snapshot].filter(Boolean).join("@")}`,
  ];
  const inside = el("div", {});
  const details = el("details", {}, el("summary", {}, link("disk", disk.name), remark(facts.filter(Boolean).join(" · "))), inside);
  details.ontoggle = async () => {
    if (!details.open) return opened.delete(disk.id);
    opened.add(disk.id);
    inside.replaceChildren(...(await snapshots(disk, clones).catch((error) => [remark(error.message)])));
  };
  details.open = opened.has(disk.id);
  return details;
}

async function snapshots(disk, clones) {
  const live = (await get(`/v1/disks/${disk.name}/snapshots`)).map((snapshot) => snapshot.name);
  const names = [...new Set([...live, ...clones.map((clone) => clone.parent.snapshot)])];
  const row = (name) =>
    el("div", { class: "snapshot" }, el("b", {}, name ? `@${name}` : "(the disk itself)"),
      remark(!name || live.includes(name) ? "" : "deleted"),
      el("div", {}, list(clones.filter((clone) => clone.parent.snapshot === name), false)));
  return names.length ? names.map(row) : [remark("No snapshots.")];
}
