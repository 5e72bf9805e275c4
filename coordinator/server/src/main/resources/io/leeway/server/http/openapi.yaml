openapi: 3.1.0
info:
  title: Leeway
  version: "1"
  description: >-
    Standing queries over a large fleet, answered within a guaranteed bound. Any coordinator serves
    any request; on a 503, try another. Times are Unix microseconds. Later versions may add fields
    to replies, and kinds of event to streams.

security: [token: []]

paths:
  /v1/queries:
    get:
      operationId: listQueries
      parameters: [$ref: "#/components/parameters/Stale"]
      summary: List the queries, by id. Linearizable.
      responses:
        "200":
          description: All of them.
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties:
                  queries: {type: array, items: {$ref: "#/components/schemas/Query"}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/queries/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    put:
      operationId: putQuery
      summary: Register a query, or replace it. The same query again keeps its revision.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [query]
              additionalProperties: false
              properties:
                query: {type: string, examples: ['sum(egress_mbps{region="eu"}) within 1%']}
                labels: {$ref: "#/components/schemas/AlertLabels"}
                annotations: {$ref: "#/components/schemas/AlertAnnotations"}
      responses:
        "200": {$ref: "#/components/responses/Query"}
        default: {$ref: "#/components/responses/Refusal"}
    get:
      operationId: getQuery
      summary: Read a query. Linearizable.
      responses:
        "200": {$ref: "#/components/responses/Query"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: deleteQuery
      summary: Delete a query. Succeeds whether or not it exists.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      responses:
        "200":
          description: It is gone.
          content:
            application/json:
              schema:
                type: object
                required: [id, revision]
                properties:
                  id: {type: string}
                  revision: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/ask:
    post:
      operationId: ask
      summary: Answer some PromQL once. A bound and a tolerance are optional, and nothing is registered.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [query]
              additionalProperties: false
              properties:
                query: {type: string}
      responses:
        "200":
          description: The first answer that is unlikely to be bettered soon, of any status.
          content:
            application/json:
              schema:
                type: object
                required: [question, answer, warnings, received_us]
                properties:
                  received_us: {type: integer, format: int64, description: "When the request came, by the clock that expires_us is on."}
                  question: {type: string, description: "In its canonical spelling, with its bound and tolerance."}
                  answer: {$ref: "#/components/schemas/Answer"}
                  warnings: {type: array, items: {type: string}}
                  parts:
                    type: array
                    items: {type: string}
                    description: If an alert's `servers_question` finds more servers than an answer lists, the questions that together list them all.
        default: {$ref: "#/components/responses/Refusal"}

  /v1/queries/{id}/check:
    parameters: [$ref: "#/components/parameters/Id"]
    post:
      operationId: checkQuery
      summary: Refuse what a put of this query would, as things stand. Changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [query]
              additionalProperties: false
              properties:
                query: {type: string}
                labels: {type: object, additionalProperties: {type: string}}
                annotations: {type: object, additionalProperties: {type: string}}
      responses:
        "200":
          description: It would be admitted.
          content:
            application/json:
              schema: {type: object, required: [id], properties: {id: {type: string}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/explain:
    post:
      operationId: explainQuery
      summary: Estimate what a query costs, or would cost, if it were the only one. Changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [query]
              additionalProperties: false
              properties:
                query: {type: string}
      responses:
        "200":
          description: An estimate, from the members' present values and noise.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/queries/{id}/answer:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: getAnswer
      summary: Read a query's current answer.
      parameters:
        - name: fresh
          in: query
          description: Wait for an answer about now, instead of taking the last beat's.
          schema: {type: boolean, default: false}
        - name: after_us
          in: query
          description: >-
            Wait for an answer that is no older than this. Without it, the read waits for the last
            beat, or for any later instant that such a read was given.
          schema: {type: integer, format: int64}
        - $ref: "#/components/parameters/LastEventId"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: Act only if it has act_on, and on the interval that that names.
          headers:
            Leeway-Now-Us:
              description: The coordinator's time, by which to judge expires_us.
              schema: {type: integer, format: int64}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/queries/{id}/missing:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: listMissing
      summary: List every member that is missing from this coordinator's current answer.
      responses:
        "200":
          description: A member that a ratio lacks in both its sums is listed for each.
          content:
            application/json:
              schema:
                type: object
                required: [query, timestamp_us, sources]
                properties:
                  query: {type: string}
                  timestamp_us: {type: integer, format: int64}
                  sources: {type: array, items: {$ref: "#/components/schemas/MissingSource"}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/queries/{id}/history:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: getHistory
      summary: Read a query's past answers, from all the coordinators.
      parameters:
        - {name: from_us, in: query, schema: {type: integer, format: int64}}
        - {name: until_us, in: query, schema: {type: integer, format: int64}}
        - name: label
          in: query
          description: For the history of one group, each of its labels as NAME=VALUE.
          schema: {type: array, items: {type: string}}
        - name: resolution
          in: query
          description: Finer points are summed up to this. Coarser ones are given where no others are kept.
          schema: {type: string, enum: [beat, minute, hour], default: beat}
        - name: limit
          in: query
          description: If there are more, the latest are given.
          schema: {type: integer, default: 1000, maximum: 10000}
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: Oldest first, and one for each timestamp.
          content:
            application/json:
              schema:
                type: object
                required: [query, answers, gaps, unanswered]
                properties:
                  query: {type: string}
                  answers: {type: array, items: {$ref: "#/components/schemas/Point"}}
                  gaps:
                    type: array
                    description: The spans in which the query has no record, from from_us or the first point.
                    items:
                      type: object
                      required: [from_us, until_us]
                      properties:
                        from_us: {type: integer, format: int64}
                        until_us: {type: integer, format: int64}
                  unanswered: {$ref: "#/components/schemas/Unanswered"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/transitions:
    get:
      operationId: listTransitions
      summary: List when answers changed their status, reason or verdict, and who was missing.
      parameters:
        - name: query
          in: query
          description: The ids of the queries, which need not still exist. With none, all.
          schema: {type: array, items: {type: string}}
        - {name: from_us, in: query, schema: {type: integer, format: int64}}
        - {name: until_us, in: query, schema: {type: integer, format: int64}}
        - name: limit
          in: query
          description: If there are more, the latest are given.
          schema: {type: integer, default: 100, maximum: 10000}
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [transitions, cut, gaps, unanswered]
                properties:
                  transitions: {type: array, items: {$ref: "#/components/schemas/Transition"}}
                  cut: {type: boolean, description: Whether the span may have earlier ones.}
                  gaps:
                    type: array
                    description: The spans in which none of the queries has a record. If the list is cut, they begin with it.
                    items:
                      type: object
                      required: [from_us, until_us]
                      properties:
                        from_us: {type: integer, format: int64}
                        until_us: {type: integer, format: int64}
                  unanswered: {$ref: "#/components/schemas/Unanswered"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/queries/{id}/filters:
    parameters: [$ref: "#/components/parameters/Id"]
    get:
      operationId: getFilters
      summary: See a query's filters beside their noise, in this coordinator's zones.
      responses:
        "200":
          description: For operators. No answer depends on it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FilterSurvey"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/alerts:
    get:
      operationId: listAlerts
      summary: List the alerts that are firing or unknown at this coordinator. Each group is one.
      parameters:
        - name: search
          in: query
          description: Words that must each be in an alert's id, its group, its labels or the servers that it names, or be the id of another of its servers at fault. The fleet is then asked, which takes a few seconds at first.
          schema: {type: string, maxLength: 200}
        - name: query
          in: query
          description: The id of the only alert to list and to count as firing or unknown.
          schema: {type: string}
        - name: limit
          in: query
          description: For each state. If there are more, the newest are given. The counts are not limited.
          schema: {type: integer, default: 100, maximum: 1000}
        - name: skip
          in: query
          description: How many of the newest of each state to leave out, to reach older ones.
          schema: {type: integer, default: 0}
      responses:
        "200":
          description: Those that fire and then the unknown, each the oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [rules, firing, unknown, alerts]
                properties:
                  rules: {type: integer, description: How many queries are alerts.}
                  firing: {type: integer}
                  unknown: {type: integer}
                  alerts: {type: array, items: {$ref: "#/components/schemas/ActiveAlert"}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/pages:
    get:
      operationId: countPages
      summary: Count each alert's open pages, as the catalog has them.
      responses:
        "200":
          description: The counts by id. An alert that has none is left out.
          content:
            application/json:
              schema:
                type: object
                required: [open]
                properties:
                  open: {type: object, additionalProperties: {type: integer}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/pending:
    get:
      operationId: listPending
      summary: List the writes that are saved, and that a region which is cut off may still answer without.
      responses:
        "200":
          description: The writes, and the coordinators that may lack them.
          content:
            application/json:
              schema:
                type: object
                required: [writes, coordinators]
                properties:
                  writes:
                    type: array
                    items:
                      type: object
                      required: [kind, name]
                      properties:
                        kind: {type: string, enum: [query, metric, source, window, inventory, settings, coordinator]}
                        name: {type: string, description: Empty for the inventory and the settings.}
                  coordinators: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/groups:
    get:
      operationId: searchGroups
      summary: Find the queries whose current answer has a group with some word of a search.
      parameters:
        - name: search
          in: query
          description: Words to look for in each `label=value`, in any case.
          schema: {type: string, maxLength: 200}
      responses:
        "200":
          description: By query id, the words that were found, in lower case.
          content:
            application/json:
              schema:
                type: object
                required: [words]
                properties:
                  words:
                    type: object
                    additionalProperties: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/unbounded:
    get:
      operationId: listUnbounded
      summary: List the queries whose current answer at this coordinator is not bounded.
      responses:
        "200":
          description: Their ids, by status.
          content:
            application/json:
              schema:
                type: object
                required: [widened, unavailable]
                properties:
                  widened: {type: array, items: {type: string}}
                  unavailable: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/watch:
    get:
      operationId: watch
      summary: Stream answers. With no query, those of all queries.
      parameters:
        - {name: query, in: query, schema: {type: array, items: {type: string}}}
        - name: after_us
          in: query
          description: No answer with an earlier timestamp is sent.
          schema: {type: integer, format: int64}
        - $ref: "#/components/parameters/LastEventId"
      responses:
        "200": {$ref: "#/components/responses/Events"}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      operationId: watchMany
      summary: The same, for more ids than fit a URL.
      parameters: [$ref: "#/components/parameters/LastEventId"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                queries: {type: array, items: {type: string}}
                after_us: {type: integer, format: int64}
      responses:
        "200": {$ref: "#/components/responses/Events"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/metrics:
    get:
      operationId: listMetrics
      parameters: [$ref: "#/components/parameters/Stale"]
      summary: List the declared metrics. Linearizable.
      responses:
        "200":
          description: All of them.
          content:
            application/json:
              schema:
                type: object
                required: [metrics]
                properties:
                  metrics: {type: array, items: {$ref: "#/components/schemas/Metric"}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/plan:
    put:
      operationId: beginPlan
      summary: Begin a plan, which ends all earlier ones.
      description: >-
        A write is a step of a plan if it has the header Leeway-Planned with the value true. Such a write is refused
        as stale_write if any plan has begun since the sequence that it names.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      responses:
        "200":
          description: No step of an earlier plan can be made from now on.
          content:
            application/json:
              schema:
                type: object
                required: [sequence]
                properties:
                  sequence: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/metrics/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    put:
      operationId: putMetric
      summary: Declare a metric, or change its declaration.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [min, max, resolution]
              additionalProperties: false
              properties:
                unit: {type: string}
                min: {type: number}
                max: {type: number}
                resolution: {type: number, description: "It is kept, but rounds nothing."}
      responses:
        "200":
          description: It is declared.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Metric"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: deleteMetric
      summary: Delete a metric's declaration, if there is one. Refused with 409 while a query uses it.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      responses:
        "200":
          description: It is gone.
          content:
            application/json:
              schema:
                type: object
                required: [id, revision]
                properties:
                  id: {type: string}
                  revision: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/sources:
    get:
      operationId: listSources
      summary: List the sources that counted at the last beat.
      parameters:
        - {name: silent, in: query, description: Only the silent ones., schema: {type: boolean}}
        - {name: zone, in: query, schema: {type: string}}
        - {name: without_metric, in: query, description: Only those that lack it., schema: {type: string}}
        - {name: join_token, in: query, description: Only those that the join token with this number admitted., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 1000, maximum: 100000}}
      responses:
        "200":
          description: The first of those that match, and how many match in all.
          content:
            application/json:
              schema:
                type: object
                required: [total, sources]
                properties:
                  total: {type: integer}
                  sources: {type: array, items: {$ref: "#/components/schemas/Source"}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/sources/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    delete:
      operationId: retireSource
      summary: End a source's enrolment. It leaves the roster, unless the inventory lists it.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      responses:
        "200":
          description: It no longer counts from the beat at effective_us.
          content:
            application/json:
              schema:
                type: object
                required: [id, effective_us]
                properties:
                  id: {type: string}
                  effective_us: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/sources/{id}/silent-senders:
    parameters: [$ref: "#/components/parameters/Id"]
    delete:
      operationId: forgetSenders
      summary: Have a source's agent give up the StatsD and OTLP senders that have fallen silent, so that they hold no page open.
      responses:
        "200":
          description: The agent has confirmed it.
          content:
            application/json:
              schema:
                type: object
                required: [id]
                properties:
                  id: {type: string}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/retirements:
    get:
      operationId: listRetirements
      summary: The automatic retirements that count against their limits. Linearizable.
      responses:
        "200":
          description: Those that have neither come back nor been confirmed.
          content:
            application/json:
              schema:
                type: object
                required: [sources]
                properties:
                  sources:
                    type: array
                    items:
                      type: object
                      required: [id, zone]
                      properties: {id: {type: string}, zone: {type: string}}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: confirmRetirements
      summary: Accept them all, so that automatic retirement may take others.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      responses:
        "200":
          description: They no longer count against the limits.
          content:
            application/json:
              schema:
                type: object
                required: [revision]
                properties:
                  revision: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/maintenance:
    get:
      operationId: listMaintenance
      summary: List the maintenance windows. Linearizable.
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema:
                type: object
                required: [windows]
                properties:
                  windows: {type: array, items: {$ref: "#/components/schemas/MaintenanceWindow"}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/maintenance/{id}/until:
    parameters: [$ref: "#/components/parameters/Id"]
    put:
      operationId: extendMaintenance
      summary: Have a window last for at least so long from now, with the sources that it has.
      description: It needs the role deploy or admin. A window that has ended is a 404.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration_ms]
              properties:
                duration_ms: {type: integer, format: int64}
      responses:
        "200": {$ref: "#/components/responses/Window"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/maintenance/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    put:
      operationId: startMaintenance
      summary: Take sources out of every query for a time, replacing any window of this name.
      description: It needs the role deploy or admin. The reply comes once they are out.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration_ms]
              properties:
                duration_ms: {type: integer, format: int64}
                sources: {type: array, items: {type: string}}
                selector: {type: string, description: "It picks more sources, once."}
      responses:
        "200": {$ref: "#/components/responses/Window"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: endMaintenance
      summary: End a window early, if it exists. The reply comes once its sources count again.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      responses:
        "200":
          description: They count from effective_us.
          content:
            application/json:
              schema:
                type: object
                required: [name, effective_us]
                properties:
                  name: {type: string}
                  effective_us: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/inventory:
    get:
      operationId: listInventory
      summary: The ids of the sources that are expected. Linearizable.
      responses:
        "200":
          description: In order.
          content:
            application/json:
              schema:
                type: object
                required: [sources]
                properties:
                  sources: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Refusal"}
    put:
      operationId: loadInventory
      summary: Replace the inventory. It is safe to repeat.
      description: >-
        An empty one is refused. So is one that removes many sources or adds many that are not
        enrolled, unless it is forced.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/AfterSequence"
        - {name: force, in: query, schema: {type: boolean}}
        - name: retire
          in: query
          description: Retire each source that was listed and no longer is, once a load finds it silent.
          schema: {type: boolean}
        - name: id_label
          in: query
          description: The label that holds a source's id. By default that is the target, without its port.
          schema: {type: string}
      requestBody:
        required: true
        description: The JSON of Prometheus's file and HTTP service discovery.
        content:
          application/json:
            schema:
              type: array
              items:
                type: object
                properties:
                  targets: {type: array, items: {type: string}}
                  labels: {type: object, additionalProperties: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/InventoryLoaded"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: clearInventory
      summary: Expect nobody. The sources that are enrolled stay.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      responses:
        "200": {$ref: "#/components/responses/InventoryLoaded"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/settings:
    get:
      operationId: getSettings
      summary: Read the cluster's settings. Linearizable.
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Refusal"}
    put:
      operationId: putSettings
      summary: Replace them. A field that is left out keeps its value.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settings"}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/backup:
    get:
      operationId: backUp
      summary: The queries, metrics, sources and settings at one revision. Linearizable.
      responses:
        "200":
          description: The backup.
          content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
        default: {$ref: "#/components/responses/Refusal"}
    put:
      operationId: restore
      summary: Load a backup into a cluster that has no other queries. It is safe to repeat.
      parameters: [$ref: "#/components/parameters/IdempotencyKey", $ref: "#/components/parameters/AfterSequence"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
      responses:
        "200":
          description: How much it held.
          content:
            application/json:
              schema:
                type: object
                required: [metrics, sources, queries]
                properties:
                  metrics: {type: integer}
                  sources: {type: integer}
                  queries: {type: integer}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/backup/steps:
    get:
      operationId: backUpSteps
      summary: One part of the steps of windows. Any coordinator can go on from another's part.
      parameters:
        - {name: from, in: query, description: The `next` of the part before., schema: {type: string}}
      responses:
        "200":
          description: The part.
          content:
            application/json:
              schema:
                type: object
                properties:
                  steps: {type: string, description: "Its steps, encoded, if it has any."}
                  next: {type: string, description: The last part has none.}
                  lacks_some: {type: boolean, description: "Whether windows have lost steps, which an earlier backup may have."}
                  lost_steps: {type: integer, format: int64, description: "How many, summed over the windows."}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      operationId: restoreSteps
      summary: Store the steps of one part, before the catalog is restored. It is safe to repeat.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [steps], properties: {steps: {type: string}}}
      responses:
        "200":
          description: They are on this coordinator's disk, from which the others will fetch them.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/coordinators/{id}:
    parameters: [$ref: "#/components/parameters/Id"]
    delete:
      operationId: forgetCoordinator
      summary: Forget a coordinator that is gone for good.
      parameters:
        - name: force
          in: query
          description: Promises that its process has stopped, so that no write stays pending for it.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/AfterSequence"
      responses:
        "200":
          description: It is forgotten.
          content:
            application/json:
              schema: {type: object, required: [id], properties: {id: {type: string}}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/relays:
    delete:
      operationId: forgetRelay
      summary: Stop missing a relay that is gone for good, and will not be replaced.
      parameters:
        - {name: zone, in: query, required: true, schema: {type: string}}
        - {name: id, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/AfterSequence"
      responses:
        "200":
          description: It is forgotten, until it connects again.
          content:
            application/json:
              schema:
                type: object
                required: [zone, id]
                properties: {zone: {type: string}, id: {type: string}}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/coordinators/{id}/drain:
    parameters:
      - $ref: "#/components/parameters/Id"
      - $ref: "#/components/parameters/IdempotencyKey"
      - $ref: "#/components/parameters/AfterSequence"
    put:
      operationId: drain
      summary: Have a coordinator give up its zones and clients.
      responses:
        "200": {$ref: "#/components/responses/Draining"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: undrain
      summary: Have it take them again.
      responses:
        "200": {$ref: "#/components/responses/Draining"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/status:
    get:
      operationId: getStatus
      summary: See the cluster as this coordinator does.
      responses:
        "200":
          description: For operators. Unlike an answer, it promises nothing.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ClusterStatus"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/traffic:
    get:
      operationId: getTraffic
      summary: Read what this coordinator has received from relays, agents and other coordinators.
      responses:
        "200":
          description: Running totals. They grow in a burst after each beat.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Traffic"}
        default: {$ref: "#/components/responses/Refusal"}

  /:
    get:
      operationId: getConsole
      security: []
      summary: The web console.
      responses:
        "200": {description: Its page., content: {text/html: {schema: {type: string}}}}
  /console/{file}:
    parameters: [$ref: "#/components/parameters/File"]
    get:
      operationId: getConsoleFile
      security: []
      responses:
        "200": {$ref: "#/components/responses/ConsoleFile"}
        default: {$ref: "#/components/responses/Refusal"}
  /console/{folder}/{file}:
    parameters:
      - {name: folder, in: path, required: true, schema: {type: string}}
      - $ref: "#/components/parameters/File"
    get:
      operationId: getConsoleFileInFolder
      security: []
      responses:
        "200": {$ref: "#/components/responses/ConsoleFile"}
        default: {$ref: "#/components/responses/Refusal"}

  /v1/openapi.yaml:
    get:
      operationId: getDescription
      responses:
        "200": {description: This description., content: {application/yaml: {schema: {type: string}}}}

  /healthz:
    head:
      operationId: checkLiveness
      security: []
      summary: The same status, with no body.
      responses: {default: {description: The status of a GET.}}
    get:
      operationId: getLiveness
      security: []
      summary: Replies for as long as the coordinator's thread runs.
      responses:
        "200": {$ref: "#/components/responses/Fine"}
        default: {$ref: "#/components/responses/Refusal"}

  /readyz:
    head:
      operationId: checkReadiness
      security: []
      summary: The same status, with no body.
      responses: {default: {description: The status of a GET.}}
    get:
      operationId: getReadiness
      security: []
      summary: 200 if the coordinator is fit to serve clients, or else 503 with the reason.
      responses:
        "200": {$ref: "#/components/responses/Fine"}
        default: {$ref: "#/components/responses/Refusal"}

  /metrics:
    get:
      operationId: scrapeOwnMetrics
      summary: This coordinator's measurements of itself.
      responses:
        "200": {$ref: "#/components/responses/Scrape"}
        default: {$ref: "#/components/responses/Refusal"}

  /metrics/queries:
    get:
      operationId: scrapeAnswers
      summary: The current answers as series. With no query, those of all queries.
      parameters:
        - {name: query, in: query, schema: {type: array, items: {type: string}}}
        - {name: share, in: query, description: Only the queries of which this coordinator is the home., schema: {type: string, enum: [own]}}
      responses:
        "200": {$ref: "#/components/responses/Scrape"}
        default: {$ref: "#/components/responses/Refusal"}

  /api/v1/query:
    description: >-
      Prometheus's instant query, with query, time and tolerate. PromQL about the fleet is asked as a question,
      and is a 422 while it has no usable answer. So is an end of one standing query's interval.
      No server may be missing unless the query says so, or tolerate does, such as "5% or 1".
    get: {operationId: promQuery, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
    post: {operationId: promQueryByForm, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/query_range:
    description: Prometheus's range query, with query, start, end, step and tolerate, which is "5% or 1" by default.
    get: {operationId: promRange, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
    post: {operationId: promRangeByForm, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/series:
    description: The series of the fleet, or of the history, that a match[] selects.
    get: {operationId: promSeries, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
    post: {operationId: promSeriesByForm, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/labels:
    description: The names of their labels.
    get: {operationId: promLabels, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
    post: {operationId: promLabelsByForm, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/label/{id}/values:
    description: The values of one of their labels. With recorded=false, those of __name__ leave out the names that only rules record.
    parameters: [$ref: "#/components/parameters/Id"]
    get: {operationId: promLabelValues, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/query_exemplars:
    description: There are none.
    get: {operationId: promExemplars, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
    post: {operationId: promExemplarsByForm, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/rules:
    description: The alerts, as one group of rules.
    get: {operationId: promRules, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/alerts:
    description: The alerts that are firing, and as pending those that are unknown.
    get: {operationId: promAlerts, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/status/buildinfo:
    description: The version of Prometheus whose API is followed.
    get: {operationId: promBuild, responses: {default: {$ref: "#/components/responses/Prometheus"}}}
  /api/v1/metadata:
    description: What each kind of series means.
    get: {operationId: promMetadata, responses: {default: {$ref: "#/components/responses/Prometheus"}}}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        From `leeway keys token`; not asked for by a cluster without security. The role read allows
        all that changes nothing, write also changes of queries, and admin everything.

  parameters:
    Id:
      name: id
      in: path
      required: true
      description: 1 to 100 bytes of printable text.
      schema: {type: string}
    File: {name: file, in: path, required: true, schema: {type: string}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: New for each write, and the same on each retry of it, so that it counts once.
      schema: {type: string}
    AfterSequence:
      name: Leeway-After-Sequence
      in: header
      description: >-
        The Leeway-Sequence header of the last reply that the client saw. This try is refused as
        stale_write if anyone has written the same thing since. Without it, a write that would replace
        or delete something, or create what was deleted, is refused as sequence_required.
      schema: {type: integer, format: int64}
    Stale:
      name: stale
      in: query
      description: Accept what this coordinator last knew, without a quorum of the catalog.
      schema: {type: boolean, default: false}
    LastEventId:
      name: Last-Event-ID
      in: header
      description: Acts as after_us.
      schema: {type: integer, format: int64}

  responses:
    Window:
      description: They are out from effective_us until until_us.
      content:
        application/json:
          schema:
            type: object
            required: [name, sources, until_us, owner, effective_us]
            properties:
              name: {type: string}
              sources: {type: array, items: {type: string}}
              until_us: {type: integer, format: int64}
              owner: {type: string}
              effective_us: {type: integer, format: int64}
    Query:
      description: The query, in its canonical spelling.
      content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}
    Settings:
      description: The settings.
      content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
    InventoryLoaded:
      description: What changed.
      content:
        application/json:
          schema:
            type: object
            required: [sources, added, removed, not_enrolled, unlisted, retired, warnings]
            properties:
              sources: {type: integer}
              added: {type: integer}
              removed: {type: integer}
              not_enrolled: {type: integer}
              unlisted: {type: integer, description: The enrolled sources that it does not have.}
              retired: {type: integer}
              warnings: {type: array, items: {type: string}}
    Draining:
      description: The order is recorded. /v1/status shows when the zones have moved.
      content:
        application/json:
          schema:
            type: object
            required: [id, draining]
            properties:
              id: {type: string}
              draining: {type: boolean}
    Fine:
      description: All is well.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {status: {type: string}}}
    Events:
      description: >-
        Server-sent events named answer, estimate, notice, deleted and heartbeat. The data of each
        is the schema of that name.
      content: {text/event-stream: {schema: {type: string}}}
    ConsoleFile:
      description: One of the console's scripts, styles or images.
      content:
        text/javascript: {schema: {type: string}}
        text/css: {schema: {type: string}}
        image/svg+xml: {schema: {type: string}}
    Scrape:
      description: Prometheus's text format.
      content: {text/plain: {schema: {type: string}}}
    Prometheus:
      description: Prometheus's envelope.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [success, error]}
              data: {}
              warnings: {type: array, items: {type: string}}
              errorType: {type: string}
              error: {type: string}
    Refusal:
      description: 400, 404, 405, 409 or 413 for a request that is at fault; 503 to try elsewhere.
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}

  schemas:
    Refusal:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              description: Only uncertain and internal leave open whether a write was made.
              enum: [bad_request, bad_query, unauthenticated, forbidden, not_found,
                     method_not_allowed, conflict, too_large, internal, unavailable, uncertain, stale_write,
                     sequence_required]
            message: {type: string, description: What to do about it.}
            column: {type: integer, description: "Where a bad query goes wrong, counting from 1."}
            pending: {type: boolean, description: "With uncertain: the write is saved, but a region that is cut off may still answer without it."}

    Query:
      type: object
      required: [id, query, revision]
      properties:
        id: {type: string}
        query: {type: string}
        revision: {type: integer, format: int64, description: Rises with each change.}
        changed_by: {type: string, description: The token that changed it last. Absent without security.}
        pending: {type: boolean, description: Present while a region that is cut off may still answer by an earlier revision.}
        labels: {$ref: "#/components/schemas/AlertLabels"}
        annotations: {$ref: "#/components/schemas/AlertAnnotations"}
        warnings: {$ref: "#/components/schemas/Warnings"}

    AlertLabels:
      type: object
      description: The labels that the query's alerts have in Alertmanager. Absent if none.
      maxProperties: 24
      additionalProperties: {type: string}

    AlertAnnotations:
      type: object
      description: Their annotations, which may use {{ $value }}, {{ $servers }} and {{ $labels.NAME }}. Absent if none.
      maxProperties: 24
      additionalProperties: {type: string}

    Warnings:
      type: array
      description: The labels and values that the query names and no source has now. Absent if none.
      maxItems: 5
      items: {type: string}

    Status:
      type: string
      enum: [bounded, widened, unavailable]
      description: >-
        If bounded, the true value at the timestamp is from lo to hi, and that is no wider than was
        asked. If widened, the true value is still from lo to hi. If unavailable, there are none.
        An answer with groups has no lo and hi of its own. It is bounded if every group is,
        unavailable if every group is, and otherwise widened. It is also widened if there may be
        groups of series that it does not list. A group that a bounded answer lacks is gone.

    Reason:
      type: string
      description: Why an answer is not bounded.
      enum: [source_late, too_wide, clock_uncertain,
             division_by_zero, value_too_large, window_incomplete, value_unknown, not_enrolled,
             agent_outdated, warming_up, window_too_short, ambiguous_series, over_limit, no_series,
             source_silent, duplicate_source, zone_silent,
             no_members, too_many_groups, over_capacity, too_slow, overloaded, catalog_unconfirmed,
             no_current_answer, internal_error]

    Answer:
      type: object
      required: [query, revision, status, timestamp_us, expires_us, members, missing]
      properties:
        query: {type: string}
        revision: {type: integer, format: int64, description: Of the query that this answers.}
        status: {$ref: "#/components/schemas/Status"}
        timestamp_us: {type: integer, format: int64}
        expires_us: {type: integer, format: int64, description: From then on it is not current.}
        lo: {$ref: "#/components/schemas/End"}
        hi: {$ref: "#/components/schemas/End"}
        allowed_width: {type: number, description: The most that the bound allows hi - lo to be.}
        members: {type: integer}
        missing: {type: integer, description: The members of which there is no evidence.}
        excluded: {$ref: "#/components/schemas/Excluded"}
        partial: {$ref: "#/components/schemas/Partial"}
        filling_until_us:
          type: integer
          format: int64
          description: If the missing members only wait for their windows, by when those will have filled.
        reason: {$ref: "#/components/schemas/Reason"}
        within_bound: {$ref: "#/components/schemas/WithinBound"}
        act_on: {$ref: "#/components/schemas/ActOn"}
        unheard_zones: {type: array, items: {type: string}, description: "Up to 100 zones that were not heard, and may have new members that it lacks."}
        late: {type: boolean, description: A member reported only after its lease had run out.}
        groups_cut: {type: boolean, description: There may be more groups than it lists.}
        window:
          type: object
          description: Only if the query has a window over answers. It is of the window, and the group, that lack most.
          required: [length_us, missing_us, incomplete_us, undefined_us, early_us]
          properties:
            length_us: {type: integer, format: int64}
            missing_us: {type: integer, format: int64, description: "The time that has no usable value, and that reported leaves out."}
            incomplete_us: {type: integer, format: int64, description: The time that counts in reported although some servers were missing.}
            undefined_us: {type: integer, format: int64, description: "The time in which the value was 0 / 0, which is left out."}
            early_us: {type: integer, format: int64, description: The time before the window's steps began.}
        missing_sources: {type: array, maxItems: 100, items: {type: string}}
        missing_reasons: {$ref: "#/components/schemas/MissingReasons"}
        reported: {$ref: "#/components/schemas/Reported"}
        peak:
          type: number
          description: For a max, the highest value known since the last beat; for a min, the lowest.
        bucket: {$ref: "#/components/schemas/Bucket"}
        ranking: {$ref: "#/components/schemas/Ranking"}
        alert: {$ref: "#/components/schemas/Alert"}
        alert_on: {$ref: "#/components/schemas/AlertOn"}
        groups: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Group"}}

    Group:
      type: object
      description: Of a query with "by". Its other fields mean what they do in an answer.
      required: [labels, status, members, missing]
      properties:
        labels: {type: object, additionalProperties: {type: string}}
        status: {$ref: "#/components/schemas/Status"}
        lo: {$ref: "#/components/schemas/End"}
        hi: {$ref: "#/components/schemas/End"}
        allowed_width: {type: number}
        members: {type: integer}
        missing: {type: integer}
        excluded: {$ref: "#/components/schemas/Excluded"}
        partial: {$ref: "#/components/schemas/Partial"}
        reason: {$ref: "#/components/schemas/Reason"}
        within_bound: {$ref: "#/components/schemas/WithinBound"}
        act_on: {$ref: "#/components/schemas/ActOn"}
        missing_sources: {type: array, maxItems: 100, items: {type: string}}
        missing_reasons: {$ref: "#/components/schemas/MissingReasons"}
        reported: {$ref: "#/components/schemas/Reported"}
        peak: {type: number}
        bucket: {$ref: "#/components/schemas/Bucket"}
        ranking: {$ref: "#/components/schemas/Ranking"}
        alert: {$ref: "#/components/schemas/Alert"}
        alert_on: {$ref: "#/components/schemas/AlertOn"}

    MissingReasons:
      type: array
      description: >-
        The missing members by their own reasons, if those differ. A member may have several, and
        those of silent zones may be left out.
      items:
        type: object
        required: [reason, missing, missing_sources]
        properties:
          reason: {$ref: "#/components/schemas/Reason"}
          missing: {type: integer}
          missing_sources: {type: array, maxItems: 10, items: {type: string}}

    Bucket:
      type: object
      description: >-
        Of a query with histogram_quantile, whose lo and hi hold the number that Prometheus
        interpolates. The value with the real quantile in its place is between these. It is left
        out if nothing is known of that, and of a ranking.
      required: [lo, hi]
      properties:
        lo: {$ref: "#/components/schemas/End"}
        hi: {$ref: "#/components/schemas/End"}

    Reported:
      type: object
      description: >-
        The aggregate over the members that reported, if some are missing or the catalog is
        unconfirmed.
      required: [lo, hi]
      properties:
        lo: {$ref: "#/components/schemas/End"}
        hi: {$ref: "#/components/schemas/End"}

    Partial:
      type: integer
      description: The new members that count with windows that have not filled. Absent if none.

    Excluded:
      type: integer
      description: >-
        How many selected sources are not members, because they are in maintenance or do not have the
        metric. Absent if there are none. For a ratio it is the greater of its two sums'.

    WithinBound:
      type: boolean
      description: True if lo to hi meets the bound, with members missing or not. Otherwise absent.

    ActOn:
      type: string
      enum: [all, reported]
      description: >-
        Present only if a controller may act: on lo and hi, or on reported. That interval meets the
        bound, and no more members are missing than the query tolerates.

    AlertOn:
      type: string
      enum: [all, reported]
      description: Whether a firing or clear alert holds over all members, or those that reported.

    MissingSource:
      type: object
      description: From lo to hi is where the answer takes its value to be.
      required: [id, zone, metric, reason, lo, hi]
      properties:
        id: {type: string}
        zone: {type: string}
        metric: {type: string}
        reason: {$ref: "#/components/schemas/Reason"}
        lo: {$ref: "#/components/schemas/End"}
        hi: {$ref: "#/components/schemas/End"}
        failing_inputs:
          type: array
          description: The inputs that its agent has lately been unable to read in full, and the limits that it is over, as far as they are known.
          items: {type: string}

    Ranking:
      type: array
      description: >-
        The leaders of a topk or a bottomk, in order: servers, series or groups. Each one's value is
        from its lo to its hi, and its rank from best_rank to worst_rank.
      maxItems: 100
      items:
        type: object
        required: [source, lo, hi, best_rank, worst_rank]
        properties:
          source: {type: string, description: "A server's id, or the values of the labels."}
          labels:
            type: object
            additionalProperties: {type: string}
            description: Those of a series or a group. A gauge has only its server's id, as instance.
          lo: {$ref: "#/components/schemas/End"}
          hi: {$ref: "#/components/schemas/End"}
          reported: {$ref: "#/components/schemas/Reported"}
          best_rank: {type: integer}
          worst_rank:
            type: integer
            description: 2147483647 if the missing members may have any number of groups ahead of it.

    Alert:
      type: string
      enum: [firing, clear, unknown]
      description: >-
        Only for an alert. Firing and clear are certain over the members that alert_on says,
        whatever the status. With groups, it is firing if any group is, and clear if all are.

    ActiveAlert:
      type: object
      required: [query, group, state, timestamp_us, labels, annotations, servers]
      properties:
        query: {type: string}
        group: {type: object, additionalProperties: {type: string}, description: Its labels.}
        state: {$ref: "#/components/schemas/Alert"}
        reason:
          type: string
          description: Why it is unknown, as in an answer. It is too_many_groups for a group that a full list has no room for.
        timestamp_us: {type: integer, format: int64, description: Of the answer that this is from.}
        firing_since_us:
          type: integer
          format: int64
          description: >-
            When it fired. Being unknown for a while does not end that.
        unknown_since_us: {type: integer, format: int64, description: Absent if there is no answer at all.}
        labels: {$ref: "#/components/schemas/AlertLabels"}
        annotations:
          type: object
          additionalProperties: {type: string}
          description: The query's, with their templates filled in. Empty unless it is firing.
        servers:
          type: array
          items: {type: string}
          description: Those at fault, the worst first, if there is a ranking of them.
        servers_total:
          type: integer
          description: How many are at fault. Absent if the list may be cut, and they are not counted.
        groups_total:
          type: integer
          description: For how many series the condition holds, if the query lists only some of them.
        servers_question:
          type: string
          description: A question for `/v1/ask` that lists the servers at fault, if some may not be named.
        also_at_fault:
          type: array
          items: {type: string}
          description: The servers in the search that are at fault, and that it does not name.
        perhaps_at_fault:
          type: array
          items: {type: string}
          description: The servers in the search that it does not name, and of which the fleet could not tell.

    Explanation:
      type: object
      required: [query, members, measured, unfiltered_reports_per_s, extra_source_messages_per_s,
                 costs, costliest, clock_share]
      properties:
        query: {type: string}
        server_expressions:
          type: array
          items: {type: string}
          description: What agents evaluate, and on which servers. Empty for a query of gauges.
        members: {type: integer}
        measured: {type: integer, description: The members from which the costs are scaled up.}
        warnings: {$ref: "#/components/schemas/Warnings"}
        groups: {type: integer, description: Only for a query with "by".}
        unfiltered_reports_per_s: {type: number, description: With every member in every answer.}
        extra_source_messages_per_s: {type: number, description: What "every" makes sources send.}
        costs:
          type: array
          description: >-
            The reports that reach coordinators, at its own bound and then at looser ones. A query
            of series has only the most that it can cost, unless it is a registered sum.
          items:
            type: object
            required: [bound, reports_per_s]
            properties:
              bound: {type: string}
              reports_per_s: {type: number}
        memory:
          type: object
          description: The heap that the query takes at each coordinator.
          required: [cost_bytes, room_bytes]
          properties:
            cost_bytes: {type: integer, format: int64, description: If it shared nothing.}
            room_bytes: {type: integer, format: int64, description: What is left for this token.}
        costliest:
          type: array
          maxItems: 10
          items:
            type: object
            required: [source, reports_per_s, value, noise]
            properties:
              source: {type: string}
              reports_per_s: {type: number}
              value: {type: number}
              noise: {type: number, description: Its typical move from beat to beat.}
        clock_share:
          type: number
          description: The part of the allowed width that goes to clock error. Over 1, it cannot be met.

    Point:
      type: object
      required: [timestamp_us, expires_us, revision, status]
      properties:
        timestamp_us: {type: integer, format: int64}
        expires_us: {type: integer, format: int64}
        revision: {type: integer, format: int64}
        status: {$ref: "#/components/schemas/Status"}
        lo: {$ref: "#/components/schemas/End"}
        hi: {$ref: "#/components/schemas/End"}
        reason: {$ref: "#/components/schemas/Reason"}
        members: {type: integer}
        missing: {type: integer}
        excluded: {type: integer}
        reported: {$ref: "#/components/schemas/Reported"}
        within_bound: {$ref: "#/components/schemas/WithinBound"}
        act_on: {$ref: "#/components/schemas/ActOn"}
        alert: {type: string, enum: [firing, clear, unknown]}
        summary:
          type: object
          description: >-
            If it is present, the point stands for all the answers from timestamp_us until expires_us.
            Its intervals hold all of theirs, and its counts are the greatest.
          required: [answers, usable_answers]
          properties:
            answers: {type: integer}
            usable_answers: {type: integer, description: How many of them could be acted on.}
            usable: {$ref: "#/components/schemas/Reported"}
            mean: {$ref: "#/components/schemas/End"}
            mixed:
              type: boolean
              description: The answers differed in state or had breaks, and the point has the gravest state.

    Transition:
      type: object
      description: The state that a query's answers took on at an instant.
      required: [query, timestamp_us, revision, coordinator, status, members, missing]
      properties:
        query: {type: string}
        timestamp_us: {type: integer, format: int64}
        revision: {type: integer, format: int64}
        coordinator: {type: string, description: The one that saw it.}
        status: {$ref: "#/components/schemas/Status"}
        reason: {$ref: "#/components/schemas/Reason"}
        act_on: {$ref: "#/components/schemas/ActOn"}
        alert: {type: string, enum: [firing, clear, unknown]}
        members: {type: integer}
        missing: {type: integer}
        missing_sources: {type: array, items: {type: string}, description: The first ten.}
        missing_zones: {type: array, items: {type: string}, description: The first ten zones that lack members.}
        groups:
          type: array
          description: The first ten groups that are not bounded or not clear. Those that have just changed come first.
          items:
            type: object
            required: [labels, status]
            properties:
              labels: {type: object, additionalProperties: {type: string}}
              status: {$ref: "#/components/schemas/Status"}
              reason: {$ref: "#/components/schemas/Reason"}
              act_on: {$ref: "#/components/schemas/ActOn"}
              alert: {type: string, enum: [firing, clear, unknown]}
        group_count: {type: integer, description: How many such groups there are.}
        skipped: {type: integer, description: How many changes before it were left out to limit their rate.}

    Unanswered:
      type: array
      description: The coordinators that did not reply, or could not read all of their history.
      items: {type: string}

    End:
      description: An end of an interval. Only a widened answer can have one that is open.
      oneOf:
        - {type: number}
        - {type: string, enum: ["Infinity", "-Infinity"]}

    Notice:
      type: object
      description: At some instant from from_us to until_us, a max was at least lo or a min at most hi.
      required: [query, revision, source, from_us, until_us]
      properties:
        query: {type: string}
        revision: {type: integer, format: int64, description: Of the query that it is about.}
        labels: {type: object, additionalProperties: {type: string}, description: Of the group.}
        alert: {type: string, enum: [firing], description: The spike made an alert fire.}
        source: {type: string}
        from_us: {type: integer, format: int64}
        until_us: {type: integer, format: int64}
        lo: {type: number}
        hi: {type: number}

    Estimate:
      type: object
      description: >-
        A guess at a query's value since its latest answer. It promises nothing, and stands until
        the next estimate or answer for the query.
      required: [query, at_us, answer_us, value]
      properties:
        query: {type: string}
        labels: {type: object, additionalProperties: {type: string}, description: Of the group.}
        at_us: {type: integer, format: int64, description: When it was made.}
        answer_us:
          type: integer
          format: int64
          description: The timestamp of the answer that it follows. Ignore it if you hold another.
        value: {type: number}

    Deleted:
      type: object
      required: [query]
      properties:
        query: {type: string}

    Heartbeat:
      type: object
      description: Comes every 250 ms. After 800 ms of silence, or if not healthy, try elsewhere.
      required: [now_us, healthy]
      properties:
        now_us: {type: integer, format: int64}
        healthy: {type: boolean}

    Metric:
      type: object
      required: [name, unit, min, max, resolution]
      properties:
        name: {type: string}
        unit: {type: string}
        min: {type: number}
        max: {type: number}
        resolution: {type: number}

    Source:
      type: object
      required: [id, zone, labels, silent, enrolled]
      properties:
        id: {type: string}
        zone: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        silent: {type: boolean, description: False while it is in maintenance.}
        enrolled: {type: boolean, description: False if only the inventory knows of it.}
        metrics: {type: array, items: {type: string}, description: Absent if no agent has said.}
        maintenance_until_us: {type: integer, format: int64}

    MaintenanceWindow:
      type: object
      required: [name, sources, until_us, owner]
      properties:
        name: {type: string}
        sources: {type: array, items: {type: string}}
        until_us: {type: integer, format: int64, description: The beat from which they count again.}
        owner: {type: string, description: The token that started it. Empty for an administrator.}

    SavedSource:
      type: object
      required: [id, labels]
      properties:
        id: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        limits: {type: object, additionalProperties: {type: number}}
        metrics: {type: array, items: {type: string}}
        inputs:
          type: boolean
          description: Whether its agent has an input of series, and so may have any metric. Left out, it is true.
        salt: {type: integer, format: int64, description: Names the key that the source enrolled with. It is no secret.}

    SavedPage:
      type: object
      required: [labels, fired_us, members, servers, number]
      properties:
        labels: {type: object, additionalProperties: {type: string}}
        fired_us: {type: integer, format: int64}
        excused_list: {type: integer, description: Its place among the lists in the backup's `excused`.}
        excused: {type: array, items: {type: string}}
        members: {type: integer}
        servers: {type: array, items: {type: string}}
        number: {type: integer}
        server_labels: {type: object, additionalProperties: {type: string}}
        value: {type: array, items: {type: string}, description: The two ends of the value at which an unlisted series fired.}

    Backup:
      type: object
      required: [format, revision, settings, metrics, zones, queries]
      properties:
        format: {type: integer}
        revision: {type: integer, format: int64}
        cluster: {type: integer, format: int64, description: Names the cluster whose history a restore takes over.}
        partly_restored: {type: boolean, description: A restore had begun and not finished. Replace no earlier backup with this one.}
        saved_at_us: {type: integer, format: int64}
        settings: {$ref: "#/components/schemas/Settings"}
        metrics: {type: array, items: {$ref: "#/components/schemas/Metric"}}
        zones:
          type: array
          items:
            type: object
            required: [name, sources]
            properties:
              name: {type: string}
              sources: {type: array, items: {$ref: "#/components/schemas/SavedSource"}}
        inventory: {type: array, items: {$ref: "#/components/schemas/SavedSource"}}
        retired: {type: array, items: {$ref: "#/components/schemas/SavedSource"}}
        outliers:
          type: array
          items:
            type: object
            required: [sources, marks]
            properties:
              sources: {type: array, items: {type: string}}
              marks:
                type: object
                description: The marks that all of these sources have, by metric.
                additionalProperties:
                  type: array
                  items:
                    type: string
                    enum: [above, below, was_above, was_below, unchecked_above, unchecked_below,
                           unheard_above, unheard_below]
        maintenance: {type: array, items: {$ref: "#/components/schemas/MaintenanceWindow"}}
        retirements:
          type: array
          description: The automatic retirements that nobody has confirmed.
          items:
            type: object
            required: [zone, sources]
            properties:
              zone: {type: string}
              sources: {type: array, items: {type: string}}
        steps:
          type: array
          description: Since when the steps of each window have been kept.
          items:
            type: object
            required: [source, annotations]
            properties:
              source: {type: string}
              annotations: {type: object, additionalProperties: {type: string}}
        excused:
          type: array
          description: The distinct lists of servers that cannot be behind a page.
          items: {type: array, items: {type: string}}
        profiles:
          type: object
          description: Which metrics the sources have. A backup restores without it.
          required: [records, servers]
          properties:
            records: {type: array, items: {type: string}, description: "The distinct profiles, encoded and cut into pieces."}
            servers:
              type: array
              description: For each of those profiles, the ids of the sources that have it.
              items: {type: array, items: {type: string}}
        pages:
          type: array
          description: The open pages of each alert that has any.
          items:
            type: object
            required: [query, owner, groups]
            properties:
              query: {type: string}
              owner: {type: string}
              groups: {type: array, items: {$ref: "#/components/schemas/SavedPage"}}
        queries:
          type: array
          items:
            type: object
            required: [id, query, revision, owner]
            properties:
              id: {type: string}
              query: {type: string}
              revision: {type: integer, format: int64}
              owner: {type: string, description: The token whose quota it counts against.}
              changed_by: {type: string}
              labels: {$ref: "#/components/schemas/AlertLabels"}
              annotations: {$ref: "#/components/schemas/AlertAnnotations"}

    Settings:
      type: object
      required: [lease_ms, retire_after_ms]
      properties:
        lease_ms: {type: integer, minimum: 2000, maximum: 60000}
        retire_after_ms:
          type: integer
          format: int64
          description: How long a source may be silent before it is retired, or 0 for ever.
        estimate_budget:
          type: number
          minimum: 0
          maximum: 120
          description: >-
            How many messages a minute estimates may cost, on average for each source, or 0 for no
            estimates.
        passing_labels:
          type: array
          maxItems: 32
          items: {type: string}
          description: >-
            The labels whose groups go with their servers, as those of pods do. A tolerance must hold
            within any other group. At first they are exported_instance, instance and pod.
        controller_tokens:
          type: array
          maxItems: 100
          items: {type: string}
          description: >-
            The names of the API tokens whose queries are shed last in an overload, as alerts are.
            At first there are none.

    Traffic:
      type: object
      required: [now_us, beat_us, zones, sources, messages, reports, bytes]
      properties:
        now_us: {type: integer, format: int64}
        beat_us: {type: integer, format: int64, description: Each source sends once in this time.}
        zones: {type: integer, description: Those that it owns now.}
        sources: {type: integer, description: The sources of those zones.}
        messages: {type: integer, format: int64, description: "In units of 1,400 bytes begun."}
        reports:
          type: integer
          format: int64
          description: The messages, plus one for each source or group whose value they carried.
        bytes: {type: integer, format: int64}

    FilterSurvey:
      type: object
      description: >-
        A width is from end to end, and noise is the deviation of a move from one beat to the next.
        Both are in the metric's unit.
      required: [coordinator, unit, members, owned_members, sources, pools]
      properties:
        coordinator: {type: string}
        unit: {type: string}
        members: {type: integer}
        owned_members: {type: integer, description: The members in this coordinator's zones.}
        sources:
          type: array
          description: Owned members' filters between beats, which their queries share. Thinned if many.
          maxItems: 400
          items:
            type: object
            required: [source, noise, width]
            properties:
              source: {type: string}
              noise: {type: number}
              width: {type: number}
        pools:
          type: array
          description: >-
            The cells of a sum, or of a gauge's max or min. The width of a sum's cell is its share
            of the bound, of which a quiet one uses only a part.
          maxItems: 400
          items:
            type: object
            required: [zone, members, noise, width]
            properties:
              zone: {type: string}
              members: {type: integer}
              noise: {type: number}
              width: {type: number}

    ClusterStatus:
      type: object
      required: [coordinator, healthy, ready, problems, warnings, now_us, sources, silent_sources,
                 joining_sources, queries, answers, coordinators, zones, processes, out_of_range]
      properties:
        coordinator: {type: string}
        healthy: {type: boolean, description: "This coordinator is ready, and there are no problems."}
        ready: {type: boolean, description: "This coordinator is fit to serve any client."}
        problem: {type: string, description: Why it is not ready.}
        problems:
          type: array
          description: Redundancy that has been lost or cannot be seen, and keys that have expired.
          items: {type: string}
        warnings:
          type: array
          description: Redundancy that there never was, and keys that expire within 30 days.
          items: {type: string}
        processes:
          type: array
          description: Each catalog member, coordinator and relay, as found after the request came.
          items:
            type: object
            required: [role, name, state, safe_to_restart, expires_us]
            properties:
              role: {type: string, enum: [catalog, coordinator, relay]}
              name: {type: string, description: "A member's address, a coordinator's id, or a relay's ZONE/ID."}
              zone: {type: string}
              state: {type: string, enum: [up, standby, starting, unhealthy, down, unknown]}
              safe_to_restart: {type: boolean, description: All answers would go on without it.}
              reason: {type: string, description: Why it is not safe to restart.}
              expires_us:
                type: object
                description: When its keys expire. Empty without security.
                properties:
                  authority: {type: integer, format: int64}
                  certificate: {type: integer, format: int64}
                  zone_key: {type: integer, format: int64}
        now_us: {type: integer, format: int64}
        sources: {type: integer}
        silent_sources: {type: integer}
        regions:
          type: array
          description: Each value of the label `region`, if the fleet has several.
          items:
            type: object
            required: [name, zones, coordinators, lacks]
            properties:
              name: {type: string}
              zones: {type: integer}
              coordinators: {type: array, items: {type: string}, description: Those within 10 ms of one of its zones.}
              lacks: {type: array, items: {type: string}, description: "What it would need in order to answer its own queries if it were cut off."}
        out_of_range:
          type: array
          description: The metrics of which some source was last heard outside the declared range.
          items:
            type: object
            required: [metric, sources, examples]
            properties:
              metric: {type: string}
              sources: {type: integer}
              examples: {type: array, items: {type: string}}
        unenrolled_sources: {type: integer, description: Those of the silent that only the inventory knows.}
        sources_in_maintenance: {type: integer}
        retirements:
          type: object
          description: Automatic retirement.
          required: [unconfirmed, held_back]
          properties:
            unconfirmed: {type: integer, description: The sources taken that count against its limits.}
            held_back: {type: integer, description: Those that it would take but for the limits.}
        joining_sources:
          type: integer
          description: How many more sources there will be once the enrolments so far count.
        queries: {type: integer}
        answers:
          type: object
          required: [bounded, widened, unavailable]
          properties:
            bounded: {type: integer}
            widened: {type: integer}
            unavailable: {type: integer}
        usable_answers: {type: integer, description: "Those that may be acted on, bounded or not."}
        load:
          type: object
          required: [headroom_percent, shed, budgets]
          properties:
            headroom_percent:
              type: integer
              description: The least that any active coordinator had at the last beat.
            shed:
              type: object
              description: How many queries of each rank are shed for lack of time.
              required: [questions, unwatched, watched, critical]
              properties:
                questions: {type: integer}
                unwatched: {type: integer}
                watched: {type: integer}
                critical: {type: integer, description: Alerts and the queries of controller tokens.}
            budgets:
              type: array
              items:
                type: object
                required: [name, token, server, used, limit]
                properties:
                  name: {type: string}
                  token: {type: string, description: "For a limit of each token, the one that uses most."}
                  server: {type: string, description: "For a limit of each agent, the one that uses most."}
                  used: {type: integer, format: int64}
                  limit: {type: integer, format: int64}
        query_memory:
          type: object
          description: The heap that each coordinator sets aside for queries.
          required: [capacity_bytes, used_bytes, token_limit_bytes, suspended_queries]
          properties:
            capacity_bytes: {type: integer, format: int64}
            used_bytes: {type: integer, format: int64}
            token_limit_bytes: {type: integer, format: int64}
            suspended_queries: {type: integer, description: Registered but not served.}
        coordinators:
          type: array
          items:
            type: object
            required: [id, http, active, draining, reachable, protocol, zones, sources]
            properties:
              id: {type: string}
              http: {type: string}
              active: {type: boolean}
              draining: {type: boolean}
              reachable: {type: boolean}
              protocol: {type: integer, description: The newest protocol version that it supports.}
              zones: {type: integer}
              sources: {type: integer}
              headroom_percent: {type: integer, description: Absent if it is not heard.}
        zones:
          type: array
          items:
            type: object
            required: [name, sources, silent]
            properties:
              name: {type: string}
              owner: {type: string}
              sources: {type: integer}
              silent: {type: integer}
