// Modal forms. They name the item that they act on, because a live table can move under the pointer.

import { createElement } from "./dom.js";

export const JUSTIFICATION_FIELD = { name: "justification", label: "Justification", required: true };

function createField({ label, multiline, value, ...attributes }) {
  const input = multiline
    ? createElement("textarea", { rows: 8, ...attributes }, value)
    : createElement("input", { autocomplete: "off", value, ...attributes });
  return createElement("label", { class: attributes.type }, createElement("span", {}, label), input);
}

/** Shows a form, and calls `submit` with its values. It stays open, with the error, if `submit` fails. */
export function openDialog(title, fields, submitLabel, submit) {
  const message = createElement("p", { class: "error-text", role: "alert" });
  const submitButton = createElement("button", { class: "primary" }, submitLabel);
  const backButton = createElement("button", { type: "button", onclick: () => dialog.close() }, "Back");
  const form = createElement(
    "form",
    {},
    createElement("h2", {}, title),
    fields.map(createField),
    message,
    createElement("div", { class: "actions" }, backButton, submitButton),
  );
  const dialog = createElement("dialog", { onclose: () => dialog.remove() }, form);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      await submit(Object.fromEntries(new FormData(form)));
      dialog.close();
    } catch (error) {
      message.textContent = error.message;
      submitButton.disabled = false;
    }
  });
  document.body.append(dialog);
  dialog.showModal();
}
