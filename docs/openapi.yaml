openapi: 3.0.3
info:
  title: farsolve
  version: "1"
  description: |
    Every worker serves this API, and any request may go to any worker. Every request is safe to repeat.
    Close the connection before you repeat one elsewhere. Keep it open in both directions while you wait:
    a worker opens no upload, ends no job and changes no share, user, token or worker for a client that has hung up.

    To solve a system: create the job, put its parts (in any order, in parallel, from any number of
    machines), commit it, wait for it, and fetch the result. Only a successful commit acknowledges the job.

    Numbers travel as little-endian float64, row after row; a complex128 entry is its real part and then its
    imaginary part. Digests are SHA-256 in lower-case hex.
    Bodies need a Content-Length.

    Each user has job ids of their own. Another user's job is OWNER/ID, with the slash as %2F in a path, and
    documents name jobs in the same way. Only its owner and admins may change a job or list its parts.
security: [{token: []}]
paths:
  /v1/health:
    get:
      summary: Whether this worker is running and in touch with a quorum. Never waits.
      security: []
      responses:
        "200":
          description: The worker is running.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
  /v1/cluster:
    get:
      summary: Sites, nodes, quorum, protection and disk.
      responses:
        "200":
          description: The cluster as this worker sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
  /v1/may-stop:
    get:
      summary: Whether these nodes can be stopped together now, as for a rolling restart.
      parameters:
        - {name: nodes, in: query, description: "Workers and voters, separated by commas.", schema: {type: string}}
        - {name: site, in: query, description: Adds all the nodes of this site., schema: {type: string}}
      responses:
        "200":
          description: The verdict, from asking every other node.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MayStop"}
        default: {$ref: "#/components/responses/Error"}
  /v1/planned-stop:
    post:
      summary: As may-stop. If they may, repair waits for these nodes until the time is up or another node has a fault.
      description: It replaces any earlier planned stop, and may be repeated.
      parameters:
        - {name: nodes, in: query, description: "Workers and voters, separated by commas.", schema: {type: string}}
        - {name: site, in: query, description: Adds all the nodes of this site., schema: {type: string}}
        - {name: for, in: query, required: true, description: "A time such as 90s or 20m, of up to 12h.", schema: {type: string}}
      responses:
        "200":
          description: The verdict. Nothing is changed unless it is yes.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MayStop"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: End the planned stop, if there is one, so that repair begins.
      responses:
        "200":
          description: There is none now.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/estimate:
    get:
      summary: What a job would need, and how long it would wait and take.
      description: >
        If the cluster is idle and has not been measured for ten minutes, that is done first, in about five seconds.
        docs/sizing.md explains the figures.
      parameters:
        - {name: n, in: query, required: true, schema: {type: integer}}
        - {name: rhs_count, in: query, schema: {type: integer, default: 1}}
        - {name: dtype, in: query, schema: {type: string, enum: [float64, complex128], default: float64}}
        - {name: precision, in: query, description: That of memory and seconds., schema: {type: string, enum: [auto, fp64], default: auto}}
        - {name: method, in: query, description: That of seconds., schema: {type: string, enum: [auto, low-rank, dense], default: auto}}
        - {name: ns_per_entry, in: query, description: "Makes the matrix a model's. `farsolve model check` gives this and the next two.", schema: {type: number}}
        - {name: has_points, in: query, schema: {type: boolean, default: true}}
        - {name: memory_bytes, in: query, schema: {type: integer}}
        - {name: model_bytes, in: query, description: Of its program and data., schema: {type: integer}}
      responses:
        "200":
          description: The estimate, even of a job that does not fit.
          content: {application/json: {schema: {$ref: "#/components/schemas/Estimate"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade:
    post:
      summary: Finishes an upgrade, if every node runs the new release. There is no way back. For admins.
      parameters:
        - {name: except, in: query, description: "Nodes that may be down, separated by commas.", schema: {type: string}}
      responses:
        "200":
          description: Whether it is finished. It can be repeated.
          content:
            application/json:
              schema:
                type: object
                required: [finished, reason, active_format]
                properties:
                  finished: {type: boolean}
                  reason: {type: string, description: Why not yet.}
                  active_format: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/users:
    get:
      summary: The users, without tokens or rights. For admins, like all of `/v1/backup`.
      description: These routes serve `farsolve backup` and `restore`. Their bodies are messages of `proto/farsolve/backup.proto`.
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Adds the users of a backup whom the cluster has never had, without tokens or rights, and removes those that it knows as removed.
      parameters:
        - {name: removed, in: query, description: One of the `reused_names` who came from an earlier backup. They are removed., schema: {type: string}}
      requestBody:
        content: {application/x-protobuf: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: It can be repeated.
          content:
            application/json:
              schema:
                type: object
                properties:
                  added: {type: array, items: {type: string}}
                  removed: {type: array, items: {type: string}}
                  reused_names: {type: array, items: {type: string}, description: "Users of the cluster, whose names the backup knows as removed."}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/jobs:
    get:
      summary: The records of up to 500 jobs that are acknowledged or have ended, with the blocks of their x and b.
      parameters:
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
        - {name: id, in: query, description: Only this job., schema: {type: string}}
        - {name: pinned, in: query, description: Pinned matrices are to be saved too., schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Adds one job of a backup, or says which blocks to send first.
      parameters:
        - {name: new_owner, in: query, description: Its owner is among the `reused_names`., schema: {type: boolean}}
      requestBody:
        content: {application/x-protobuf: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/matrix:
    get:
      summary: Names the blocks of the matrix that a job needs or pins.
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/blocks/{bucket}/{part}:
    parameters:
      - {name: bucket, in: path, required: true, schema: {type: string}}
      - {name: part, in: path, required: true, schema: {type: integer}}
      - {name: name, in: query, required: true, description: "In hex. It ends with the block's SHA-256.", schema: {type: string}}
    get:
      summary: One stored block.
      responses:
        "200":
          description: Its bytes.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Stores one block of a backup, with its parity.
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/doctor:
    get:
      summary: Measures links, disks and kernels, and says what is wrong. Takes ten seconds or more.
      parameters:
        - {name: force, in: query, description: Measure speeds even while jobs run., schema: {type: boolean}}
      responses:
        "200":
          description: The findings, and the readings behind them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Checkup"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/discard:
    put:
      summary: Throws away up to 16 MiB, so that a client can time its connection.
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/transfers/{name}:
    parameters: [{name: name, in: path, required: true, description: The `Transfer-Name` of your request., schema: {type: string, maxLength: 64}}]
    get:
      summary: How much this worker has of a body that was cut. It hangs up on the request that was bringing it.
      description: |
        Any request with a body may have the header `Transfer-Name`, with a name that its user gives to no other body.
        If it is cut, repeat it at the same worker with that name, `Transfer-Offset` set to `arrived`, and only the rest of the body.
        The beginning is kept for 15 minutes, if there is room. If it is gone, the repeated request is `unavailable`.
      responses:
        "200":
          description: It is 0 for a name that is not known, and for a body that arrived whole.
          content: {application/json: {schema: {type: object, required: [arrived], properties: {arrived: {type: integer, minimum: 0}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/line:
    post:
      summary: Says how your upload stands, and returns how the others from your network do, so that you can take turns on a line.
      description: |
        A network is an IPv4 /24 or an IPv6 /64. Post it twice a second while you send. A report is kept for 6 s, and names no user and no job.
        The service limits nobody by it.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sender, age_s, busy_s, carried_bytes, left_bytes, line_bytes_per_s]
              properties:
                sender: {type: string, description: A random name for this upload. Others see a digest of it.}
                age_s: {type: number, minimum: 0, description: Since the upload began.}
                busy_s: {type: number, minimum: 0, description: 'A count of the seconds in which it had a body on the line, or ready for it.'}
                carried_bytes: {type: integer, minimum: 0, description: A count of the bytes that it has sent.}
                left_bytes: {type: integer, minimum: 0, description: About how many it has yet to send.}
                line_bytes_per_s: {type: number, minimum: 0, description: The most that its line has been seen to carry.}
      responses:
        "200":
          description: Each has the fields of a report, and `silent_s`, the time since that came.
          content: {application/json: {schema: {type: object, required: [others], properties: {others: {type: array, items: {type: object}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/workers/{name}/drain:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      summary: Gives the worker no new blocks or tiles, and moves its blocks elsewhere. For admins.
      parameters: [{$ref: "#/components/parameters/version"}]
      responses:
        "200": {$ref: "#/components/responses/WorkerChanged"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Puts a draining worker back to work. For admins.
      parameters: [{$ref: "#/components/parameters/version"}]
      responses:
        "200": {$ref: "#/components/responses/WorkerChanged"}
        default: {$ref: "#/components/responses/Error"}
  /v1/workers/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    delete:
      summary: Forgets a worker that has been stopped for good. For admins.
      description: Refused with 503 while something stored cannot be read without the workers that are down.
      parameters:
        - {$ref: "#/components/parameters/version"}
        - {name: force, in: query, description: "Remove it all the same, and give that data up.", schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/WorkerChanged"}
        default: {$ref: "#/components/responses/Error"}
  /v1/recovery:
    post:
      summary: Gives up workers that new voters wait for, or takes such workers back. For admins.
      parameters:
        - {name: without, in: query, description: "Workers to give up unless they answer, separated by commas.", schema: {type: string}}
        - {name: import, in: query, description: "Workers to take back with their jobs, separated by commas.", schema: {type: string}}
        - {name: force, in: query, description: Give up every worker that is down or unknown., schema: {type: boolean}}
        - {name: signature, in: query, description: "Needed to give up workers that the voters wait for: the text `farsolve recover TOKEN`, signed with ca.key as by `openssl dgst -sha256 -sign`, in hex.", schema: {type: string}}
      responses:
        "200":
          description: Every record that was found is in the table.
          content:
            application/json:
              schema:
                type: object
                required: [jobs, conflicts]
                properties:
                  jobs: {type: array, items: {type: string}, description: The ids that are on record.}
                  conflicts:
                    type: array
                    description: The ids that this request found on record with two inputs or two endings, or as a removed user's. The job that the cluster serves keeps the id.
                    items:
                      type: object
                      required: [id, kept, overruled]
                      properties:
                        id: {type: string}
                        kept: {type: object, description: "The record's input_digest and result_sha256."}
                        overruled: {type: array, items: {type: object}, description: The same of each other record.}
                        kept_as: {type: array, items: {type: string}, description: "The first admin's ids under which the imported jobs are kept."}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs:
    get:
      summary: The jobs that the caller may read, oldest first. It needs a quorum.
      parameters:
        - {name: limit, in: query, description: "At most so many, in pages that go by id. Each page is sorted by itself.", schema: {type: integer}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
        - {name: group, in: query, description: "Only the jobs of the caller's group NAME, or of OWNER/NAME.", schema: {type: string}}
        - {name: label, in: query, description: Only those with this text in their label., schema: {type: string}}
        - {name: matrix_of, in: query, description: "Only this job, and those on its matrix that the caller manages.", schema: {type: string}}
        - {name: since_s, in: query, description: Only those created from this Unix time on., schema: {type: number}}
        - {name: until_s, in: query, description: Only those created before this one., schema: {type: number}}
        - {name: withhold, in: query, description: "With 1, a job whose record finds no room is named in `withheld`. Otherwise it fails the request, with unavailable.", schema: {type: integer, default: 0}}
      responses:
        "200":
          description: The jobs.
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
                  withheld:
                    type: array
                    description: The jobs that are missing from `jobs`, since nothing can be said of their state until the disks have room.
                    items: {type: object, required: [id, reason], properties: {id: {type: string}, reason: {type: string}}}
                  next: {type: string, nullable: true, description: Null on the last page.}
                  queue:
                    type: object
                    nullable: true
                    description: How many jobs all users have together. Null without a quorum.
                    properties: {running: {type: integer}, queued: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    put:
      summary: Creates a job if need be, opens or resumes a run's upload, and says how to cut it into parts.
      description: |
        A job too large for the cluster is refused here, and one that must wait for disk space gets
        no_space. If the id has been acknowledged already, put no
        parts: commit their digests to learn whether it is the same job.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                n: {type: integer, minimum: 1, description: "Required, unless a model computes b."}
                model: {$ref: "#/components/schemas/Model"}
                rhs_count: {type: integer, minimum: 1, default: 1}
                dtype: {$ref: "#/components/schemas/Dtype"}
                matrix_dtype: {$ref: "#/components/schemas/MatrixDtype"}
                matrix_rounding: {type: number, default: 0, description: "The relative error to which this sender's entries of A were rounded before it widened them, such as 2^-23 for float32."}
                scales: {type: boolean, default: false, description: As in the commit.}
                matrix_of: {type: string, description: A job whose stored matrix this one shares.}
                patch_rows: {type: integer, default: 0, description: "How many of that matrix's rows it replaces or appends. n is the order afterwards."}
                patch_cols: {type: integer, default: 0, description: The same for columns.}
                user: {type: string, description: "Whose turn for disk space it takes, as in the commit."}
                rereadable: {type: boolean, default: false, description: This sender can read its rows again until the acknowledgement.}
                run: {$ref: "#/components/schemas/Run"}
                by_homes: {type: boolean, default: false, description: "This sender chooses its share by `share_homes`."}
                admit_only: {type: boolean, default: false, description: "Creates the job and opens no upload, for a sender that does not know its run yet. The reply is no plan."}
                admitted: {type: boolean, default: false, description: "This sender has created the job with admit_only, and takes the shares that were made since."}
                origin: {$ref: "#/components/schemas/Origin"}
                dense: {type: boolean, default: false, description: "The commit will rule out the low-rank method, so a job that fits only compressed is refused now."}
                label: {$ref: "#/components/schemas/Label"}
                group: {$ref: "#/components/schemas/Group"}
      responses:
        "200":
          description: How to upload.
          content: {application/json: {schema: {$ref: "#/components/schemas/UploadPlan"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: The job's status. Without a quorum, an unfinished job is paused.
      parameters:
        - {$ref: "#/components/parameters/input"}
        - name: wait_s
          in: query
          description: Answer when the job ends, or after this long.
          schema: {type: number, minimum: 0, maximum: 30}
        - name: identify
          in: query
          description: |
            With 1, the reply comes at once and has only `created_at_s`, which is 0 for a deleted job and for one
            that you may not change. It needs a quorum, but no room on the disks.
          schema: {type: integer}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Stops the job and drops its data and result. The id can never be used again.
      parameters: [{$ref: "#/components/parameters/created_at_s"}, {$ref: "#/components/parameters/of_group"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/parts:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: The parts that are safely stored, and so need not be sent again.
      parameters:
        - name: if_begun
          in: query
          description: |
            A part of A. Lists nothing unless the worker that is asked has seen it, which spares a call to every worker.
            For many machines that each upload a share, and ask about its first part at that part's home.
          schema: {type: integer}
        - {name: run, in: query, description: "Without it, the upload that was opened last.", schema: {$ref: "#/components/schemas/Run"}}
        - {name: cut, in: query, description: "A cut's SHA-256. Then `matrix` lists its slabs, with their sums as digests, and the cut itself. Otherwise it lists raw parts.", schema: {type: string}}
      responses:
        "200":
          description: One index may appear with several digests.
          content:
            application/json:
              schema:
                type: object
                required: [matrix, rhs]
                properties:
                  matrix: {type: array, items: {$ref: "#/components/schemas/StoredPart"}}
                  rhs: {type: array, items: {$ref: "#/components/schemas/StoredPart"}}
                  patch: {type: array, description: Only if some are stored., items: {$ref: "#/components/schemas/StoredPart"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/matrix/{part}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/part"}]
    put:
      summary: Stores rows_per_part rows of A (fewer in the last part), from row part × rows_per_part.
      parameters:
        - {$ref: "#/components/parameters/sha256"}
        - {name: n, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: dtype, in: query, schema: {$ref: "#/components/schemas/Dtype"}}
        - {name: matrix_dtype, in: query, schema: {$ref: "#/components/schemas/MatrixDtype"}}
        - {$ref: "#/components/parameters/rereadable"}
        - name: home
          in: query
          description: The worker that is to keep the rows. It is quickest to send them there. By default, where the plan says.
          schema: {type: string}
        - name: home_site
          in: query
          description: Where the rows should be factored. By default, where the plan says.
          schema: {type: string}
        - {$ref: "#/components/parameters/run"}
        - {$ref: "#/components/parameters/expands_to"}
        - name: waypoints
          in: query
          description: >-
            Makes the digest cheaper to check. SHA-256's states after each of the first 15 stretches of
            64 × ((plain size ÷ 1024 − 1) | 1) bytes, in hexadecimal, end to end.
          schema: {type: string}
      requestBody: {$ref: "#/components/requestBodies/Numbers"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/cut:
    parameters: [{$ref: "#/components/parameters/id"}]
    put:
      summary: Lets the run's upload take slabs. Its first cut stays in force.
      parameters:
        - {$ref: "#/components/parameters/sha256"}
        - {name: n, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: dtype, in: query, schema: {$ref: "#/components/schemas/Dtype"}}
        - {$ref: "#/components/parameters/run"}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The cut that is in force, which may be another sender's.
          content:
            application/json:
              schema:
                type: object
                required: [cut_sha256, endpoints, homes]
                properties:
                  cut_sha256: {type: string}
                  endpoints: {type: array, items: {type: object}, description: As in the plan.}
                  homes: {type: array, items: {type: integer}, description: "The slabs of strip s are best sent to endpoints[homes[s mod the length of homes]]."}
                  room_of_sites: {type: object, additionalProperties: {type: integer}, description: "As in the plan, in strips."}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: The cut of the run's upload, or of the committed job, for a sender that resumes.
      parameters: [{$ref: "#/components/parameters/run"}]
      responses:
        "200":
          description: The bytes that were put.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/slabs/{part}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/part"}]
    put:
      summary: Stores a slab of a coded matrix, once the worker has decoded it and found its entries finite and of that sum.
      description: "It takes the parameters of matrix/{part} as well. 404 means that the upload no longer has that cut."
      parameters:
        - {$ref: "#/components/parameters/sha256"}
        - {name: n, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: dtype, in: query, schema: {$ref: "#/components/schemas/Dtype"}}
        - {name: cut, in: query, required: true, description: The cut's SHA-256., schema: {type: string}}
        - {name: sum, in: query, required: true, description: "Of its entries, in 64 hexadecimal digits.", schema: {type: string}}
        - {$ref: "#/components/parameters/run"}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/rhs/{part}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/part"}]
    put:
      summary: Stores rhs_part_bytes bytes of b (fewer in the last part), from byte part × rhs_part_bytes.
      parameters:
        - {$ref: "#/components/parameters/sha256"}
        - {name: n, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: rhs_count, in: query, schema: {type: integer, minimum: 1, default: 1}}
        - {name: scales, in: query, description: "1 if the scales follow b.", schema: {type: integer, enum: [0, 1], default: 0}}
        - {name: dtype, in: query, schema: {$ref: "#/components/schemas/Dtype"}}
        - {$ref: "#/components/parameters/run"}
        - {$ref: "#/components/parameters/expands_to"}
      requestBody: {$ref: "#/components/requestBodies/Numbers"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/patch/{part}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/part"}]
    put:
      summary: Stores a part of a patch. R's parts come first, and then C's. Each is as many whole rows as fit in 8 MiB, or one.
      parameters:
        - {$ref: "#/components/parameters/sha256"}
        - {name: n, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: patch_rows, in: query, schema: {type: integer, default: 0}}
        - {name: patch_cols, in: query, schema: {type: integer, default: 0}}
        - {name: dtype, in: query, description: That of the matrix., schema: {$ref: "#/components/schemas/Dtype"}}
        - {$ref: "#/components/parameters/run"}
        - {$ref: "#/components/parameters/expands_to"}
      requestBody: {$ref: "#/components/requestBodies/Numbers"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/model/{part}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/part"}]
    put:
      summary: Stores one part of the model that the job names. All of the owner's jobs on that model share it.
      parameters:
        - {$ref: "#/components/parameters/sha256"}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/pieces:
    parameters: [{$ref: "#/components/parameters/id"}]
    put:
      summary: Takes pieces of A that are smaller than a part, as records that http.md describes.
      parameters:
        - {$ref: "#/components/parameters/rereadable"}
        - {$ref: "#/components/parameters/run"}
        - {name: n, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: dtype, in: query, schema: {$ref: "#/components/schemas/Dtype"}}
        - {$ref: "#/components/parameters/expands_to"}
      requestBody: {$ref: "#/components/requestBodies/Numbers"}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/pieces/missing:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Given up to 1 MiB of the records' headers, says which of the pieces this worker has not seen.
      parameters:
        - {$ref: "#/components/parameters/rereadable"}
        - {$ref: "#/components/parameters/run"}
        - {name: n, in: query, required: true, schema: {type: integer, minimum: 1}}
        - {name: dtype, in: query, schema: {$ref: "#/components/schemas/Dtype"}}
      requestBody: {$ref: "#/components/requestBodies/Numbers"}
      responses:
        "200":
          description: Their places in the request, from 0.
          content:
            application/json:
              schema: {type: object, required: [missing], properties: {missing: {type: array, items: {type: integer}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/runs:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Issues a new run for this id, which all senders of one matrix and their commit carry.
      responses:
        "200":
          description: The run. It does not expire, and the job is created by its first sender.
          content:
            application/json:
              schema: {type: object, required: [id, run], properties: {id: {type: string}, run: {$ref: "#/components/schemas/Run"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/compare:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Says how the job stands now. If it has been committed, fails with conflict unless it has the share's numbers.
      description: |
        A sender asks this when it has finished, or has been refused. If the job was put together by the same run, the conflict shows that the
        run has been used for two matrices, and every later commit without digests fails too. What the cache has dropped does not agree.
      parameters:
        - {$ref: "#/components/parameters/input"}
        - {name: cut, in: query, description: "The SHA-256 of a cut. The share's parts are then its slabs, and their digests are their sums.", schema: {type: string}}
      requestBody: {$ref: "#/components/requestBodies/Share"}
      responses:
        "200": {$ref: "#/components/responses/Acknowledgement"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/abort:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Voids all that an open upload holds. Its run goes on in an empty one.
      parameters:
        - {name: upload, in: query, description: From the plan., schema: {type: string}}
        - {name: run, in: query, description: "In its place, an issued run, which also gives up its place among the job's eight.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/assemble:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Makes parts of the pieces, for about ten seconds, and checks that all which was sent makes one matrix.
      description: |
        A gap is invalid, and without a run, so is a row that has no sender that stays. An overlap with different numbers is a conflict.
        A commit without matrix_parts does the same, for as long as it takes.
      parameters:
        - {$ref: "#/components/parameters/run"}
        - {name: launch, in: query, description: "As in a note. Receipts of the same script with another number do not count.", schema: {type: string}}
      responses:
        "200":
          description: Repeat it until no part is left.
          content:
            application/json:
              schema:
                type: object
                properties:
                  parts_left: {type: integer}
                  matrix_parts: {type: array, items: {type: string}, description: "For the commit, unless the job has had one or the matrix is coded."}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/commit:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Says which parts make the job, and queues it. Without `rereadable`, success is the acknowledgement.
      description: |
        The first commit fixes the id's data.
        A later one returns the same job if it names the same data and
        the same scales, entry_error, transpose and conjugate, whatever its other options, and fails with conflict otherwise.
        Without matrix_parts it means the rows of its run, or without one, those of the senders that stay.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Submission"}}}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/submit:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Opens, fills and commits a job of up to 4 MiB in one request. Without `rereadable`, success is the acknowledgement.
      description: |
        The body is A, row after row, unless the document names matrix_of; then b; then the document of a commit, with the digests of all parts.
        A load case must bring its scales, and a b of its matrix's dtype. Repeating the request is as safe as repeating a commit.
      parameters:
        - {name: document_bytes, in: query, required: true, description: "The length of the document at the body's end.", schema: {type: integer, maximum: 65536}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/acknowledgement:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: Whether the job is acknowledged. Cheap enough for hundreds to ask every two seconds.
      parameters:
        - {$ref: "#/components/parameters/run"}
        - {$ref: "#/components/parameters/input"}
        - {name: parts, in: query, description: "With 1, a committed job lists its matrix_parts, if it still knows them.", schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Acknowledgement"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/senders:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: A sender that stays says every two seconds what it has sent, and learns whether the job is acknowledged.
      parameters:
        - {name: wait_s, in: query, schema: {type: number, maximum: 2}, description: "The reply may wait so long, or until a commit calls the roll. Then ask again at once."}
      requestBody: {$ref: "#/components/requestBodies/Share"}
      responses:
        "200": {$ref: "#/components/responses/Acknowledgement"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Stops the job. One that has ended already stays as it is.
      parameters: [{$ref: "#/components/parameters/created_at_s"}, {$ref: "#/components/parameters/of_group"}]
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/result:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: x, as n × rhs_count entries of the job's dtype, whose digest is the job's result_sha256.
      parameters:
        - {$ref: "#/components/parameters/input"}
        - {name: Range, in: header, description: "`bytes=N-` asks for the rest from byte N. Any other range is ignored.", schema: {type: string}}
      responses:
        "200":
          description: The verified result.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "206":
          description: The rest of it.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/pin:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Renews or ends the pin of a solved or failed job on its matrix, and makes no job. Any other job stays as it is.
      description: A matrix that was a cache first gets its parity back, and counts against the quota again. One that is gone is `not_found`.
      parameters:
        - {$ref: "#/components/parameters/input"}
        - {name: keep, in: query, description: "For at least so long from now, such as 12h. `none` ends the pin, or with a `holder` only the time that this one has asked for.", schema: {type: string}}
        - {name: held, in: query, description: "With 1, the matrix stays after the pin's end for as long as there is room.", schema: {type: integer, enum: [0, 1]}}
        - {name: holder, in: query, description: "Any name for the program that `keep` and `held` speak for. The matrix is pinned while any has time left, and held until each has sent 0.", schema: {type: string}}
        - {name: can_send, in: query, description: "With 1, a job whose own matrix is gone answers `takes_parts`. Submit it again as it was, and repeat this.", schema: {type: integer, enum: [0, 1]}}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/solve:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Solves on a solved job's matrix, with the gate and the verdict of a job, and makes none. After `failed`, submit a load case.
      description: |
        The body is b, row after row. It may have 4 MiB, or eight right-hand sides within 16 MiB, or one.
        With none, the host only gets ready.
      parameters:
        - {$ref: "#/components/parameters/sha256"}
        - {$ref: "#/components/parameters/input"}
        - {name: rhs_count, in: query, schema: {type: integer, minimum: 0, default: 1}}
        - {name: dtype, in: query, description: Of b and x. A complex matrix needs complex128., schema: {type: string, enum: [float64, complex128]}}
        - {name: transpose, in: query, schema: {type: string, enum: ["N", T, C]}}
        - {name: rhs_rounding, in: query, description: The relative error of the form that b had., schema: {type: number}}
        - {name: first_rhs, in: query, description: The number by which messages name the first., schema: {type: integer}}
        - {name: host, in: query, description: "Which of the hosts answers. Any but 0 serves only a resident matrix.", schema: {type: integer}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: |
            x, as long as the body, and then a JSON object. That has result_sha256, the three errors, digits_needed, condition_estimate and warning as a job does; passes;
            `resident`, if the host keeps the whole matrix; `ready`; and `hosts`, the name, site and address of the workers that answer soonest.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/multiply:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Multiplies by every exact entry of a solved job's matrix, and makes no job. After `failed`, submit a load case, and ask again.
      description: The body is X, row after row, with the limits of a solve's b.
      parameters:
        - {$ref: "#/components/parameters/sha256"}
        - {$ref: "#/components/parameters/input"}
        - {name: rhs_count, in: query, schema: {type: integer, minimum: 0, default: 1}}
        - {name: dtype, in: query, description: Of X and Y. A complex matrix needs complex128., schema: {type: string, enum: [float64, complex128]}}
        - {name: transpose, in: query, schema: {type: string, enum: ["N", T, C]}}
        - {name: host, in: query, description: As for a solve., schema: {type: integer}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: Y, as long as the body, and then a JSON object with result_sha256, passes, resident, ready and hosts, as for a solve.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/scales:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: The job's n scales as float64, for a client to send with a load case on its matrix. A job that failed or was cancelled keeps none.
      responses:
        "200":
          description: The scales.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/timeline:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: What each worker computed and transferred for a recent job, as Trace Events for Perfetto.
      parameters:
        - name: bins
          in: query
          description: >-
            Gives a summary instead: start_s, end_s, and for each of `workers` the shares of so many equal stretches of
            time that went into `compute` and into `requests`.
          schema: {type: integer, minimum: 1, maximum: 1000}
        - {name: workers, in: query, description: "A larger cluster gives a sample of so many.", schema: {type: integer, minimum: 1, maximum: 1000, default: 32}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/logs:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: The job's story, from its record and from all workers. Those that are down are named.
      parameters:
        - {name: details, in: query, description: "Each worker's own part too. By default, if the job has at most 32.", schema: {type: boolean}}
      responses:
        "200":
          description: The story.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobLog"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/shares/{user}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/user"}]
    put:
      summary: Lets the user, or everyone, read the job and reuse its matrix.
      parameters: [{$ref: "#/components/parameters/version"}]
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Takes that back.
      parameters: [{$ref: "#/components/parameters/version"}]
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/me:
    get:
      summary: The caller's name, role, quota, usage and tokens.
      responses:
        "200": {$ref: "#/components/responses/User"}
        default: {$ref: "#/components/responses/Error"}
  /v1/users:
    get:
      summary: All users, without their usage. For admins.
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {$ref: "#/components/schemas/Users"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{user}:
    parameters: [{$ref: "#/components/parameters/user"}]
    get:
      summary: One user. For that user, and for admins.
      responses:
        "200": {$ref: "#/components/responses/User"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Adds the user, or changes the fields that are given. For admins.
      parameters: [{$ref: "#/components/parameters/version"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Rights"}}}
      responses:
        "200": {$ref: "#/components/responses/User"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Removes the user and their tokens, and leaves their jobs. For admins.
      parameters: [{$ref: "#/components/parameters/version"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{user}/tokens:
    parameters: [{$ref: "#/components/parameters/user"}]
    post:
      summary: Gives the user a token, of which only the digest is sent. For admins.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenId"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{user}/tokens/{token}:
    parameters: [{$ref: "#/components/parameters/user"}, {$ref: "#/components/parameters/token"}]
    put:
      summary: Lengthens the token's life, even after it has expired. For admins.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Renewal"}}}
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Revokes the token. For that user, and for admins.
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/version:
    get:
      summary: The version to give with a change of one job's shares, one user or one worker.
      parameters:
        - {name: job, in: query, schema: {type: string}}
        - {name: user, in: query, schema: {type: string}}
        - {name: worker, in: query, schema: {type: string}}
      responses:
        "200":
          description: There is one whether or not the subject exists. It is "0" if the caller may not change it.
          content:
            application/json:
              schema: {type: object, required: [version], properties: {version: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      summary: The latest entries of the audit log of the whole cluster, oldest first. For admins.
      parameters:
        - {name: user, in: query, schema: {type: string}}
        - {name: strangers, in: query, description: False leaves out requests without a good token., schema: {type: boolean}}
        - {name: since_s, in: query, description: Unix time., schema: {type: number}}
        - {name: until_s, in: query, description: Unix time., schema: {type: number}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 10000, default: 100}}
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/overview/cluster:
    get:
      summary: The sites and workers with their stragglers, a second or two old. Cheap to poll.
      responses:
        "200":
          description: The cluster as this worker sees it. Without a quorum, the workers are as last known.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterOverview"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/overview/resources:
    get:
      summary: Each worker's memory and the links between the sites, some seconds old. Cheap to poll.
      responses:
        "200":
          description: Both lists are empty until the first reading is in.
          content: {application/json: {schema: {$ref: "#/components/schemas/Resources"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/overview/jobs:
    get:
      summary: The queue with its estimates, and the latest jobs to end, a second or two old. Cheap to poll.
      parameters:
        - {name: find, in: query, description: "Words, each a part of a job's id, label, group or state, or group:NAME. It searches the latest 300 to end.", schema: {type: string}}
      responses:
        "200":
          description: Up to 200 unfinished jobs in the queue's order, and up to 50 ended ones, the latest first.
          content:
            application/json:
              schema:
                type: object
                required: [read_at_s, age_s, unfinished, unlisted, ended]
                properties:
                  read_at_s: {type: number, description: The Unix time from which the estimates count.}
                  age_s: {type: number}
                  unfinished: {type: array, items: {$ref: "#/components/schemas/JobLine"}}
                  unlisted: {type: integer}
                  groups: {type: array, items: {type: object}, description: "Up to 20, each with name, jobs, solved, failed, running, fraction and estimated_finish_s."}
                  ended: {type: array, items: {$ref: "#/components/schemas/JobLine"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{id}/overview:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: The job's status with each attempt's growth_by_step and ranks, a second or two old. Cheap to poll.
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    created_at_s:
      name: created_at_s
      in: query
      description: |
        That of the job that you mean, or 0 if you saw none. Any other job is left alone, with conflict. Give it, and a
        request that a frozen worker carries out late cannot hit a later job with the same id.
        Once a request without it has found no job, the others without it for that id are refused, with conflict.
      schema: {type: number, minimum: 0}
    of_group: {name: group, in: query, description: "A job that is not in its owner's group of this name is left alone, with not_found.", schema: {type: string}}
    version:
      name: version
      in: query
      description: |
        From `GET /v1/version`. If another request has set these shares, this user or this worker since,
        or has been refused, nothing is changed, with conflict: ask again. Give it, and a request that is carried out late undoes nothing.
        Without it, a share, admin or models is refused, with conflict, once one of that job or user has been ended, or rebuilt voters may have forgotten that.
      schema: {type: string}
    run: {name: run, in: query, schema: {$ref: "#/components/schemas/Run"}}
    input: {name: input, in: query, description: "The `input_sha256` that you mean. A job with another is a conflict. So is a result without it, if an earlier release has let the id have two inputs.", schema: {$ref: "#/components/schemas/Digest"}}
    id: {name: id, in: path, required: true, schema: {type: string, maxLength: 100, pattern: "^([a-z0-9._-]+/)?[A-Za-z0-9._-]+$"}}
    user: {name: user, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9][a-z0-9._-]{0,31}$"}}
    token: {name: token, in: path, required: true, description: The token's id., schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    part: {name: part, in: path, required: true, schema: {type: integer, minimum: 0}}
    rereadable: {name: rereadable, in: query, description: "0 from a sender that may leave, if others of its run are rereadable.", schema: {type: integer, enum: [0, 1]}}
    expands_to: {name: expands_to, in: query, description: "The plain size of a body that is compact: see http.md.", schema: {type: integer, minimum: 8}}
    sha256: {name: sha256, in: query, required: true, schema: {$ref: "#/components/schemas/Digest"}}
  requestBodies:
    Share:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [n]
            properties:
              run: {$ref: "#/components/schemas/Run"}
              n: {type: integer, minimum: 1}
              dtype: {$ref: "#/components/schemas/Dtype"}
              parts: {type: array, description: Whole parts of A., items: {type: integer}}
              sha256: {type: string, description: "Of the 32 bytes of each of their digests, end to end."}
              piece_headers: {type: array, maxItems: 8192, description: "The 88-byte header of each piece's record, in hexadecimal. They may lie in 16 parts.", items: {type: string}}
    Numbers:
      required: true
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
  responses:
    Saved:
      description: A message of `backup.proto`.
      content: {application/x-protobuf: {schema: {type: string, format: binary}}}
    WorkerChanged:
      description: The change is in force.
      content:
        application/json:
          schema:
            type: object
            required: [on_record]
            properties:
              on_record: {type: boolean, description: "False while too few workers are live to save it, so that it would not outlive the voters' disks."}
    Acknowledgement:
      description: Unless it says that the job is acknowledged or has ended, it may be a moment old.
      content:
        application/json:
          schema:
            type: object
            properties:
              state: {type: string}
              acknowledged: {type: boolean}
              matrix_parts: {type: array, items: {type: string}, description: The digests. Compare those of your own rows.}
              takes_parts: {type: boolean, description: As in the plan.}
              upload: {type: string, description: "The run's, or the one that the commit has sealed. If an uploading job's is not the plan's, send your rows again."}
              input_sha256: {type: string, description: Empty until the commit.}
              assembled: {type: boolean, description: The matrix is all that the senders of the sealed upload had sent.}
              fingerprint: {type: string, description: "The commit's, or empty."}
              parts_requested_at_s: {type: number, description: "When it changes, send `wanted_parts`, or if that is empty, what the list of parts lacks."}
              wanted_parts: {type: array, items: {type: integer}, description: Of A.}
    Done:
      description: Done.
      content: {application/json: {schema: {type: object}}}
    Job:
      description: The job.
      content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
    User:
      description: The user.
      content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
    Error:
      description: |
        400 invalid; 401 unauthenticated (the token is missing, unknown or revoked); 403 denied; 429 over_quota;
        404 not_found; 409 conflict (the id is taken by different data); 410 failed (the job
        failed or was cancelled); 422 corrupt (parts are damaged or missing: send them again);
        503 unavailable (repeat, here or elsewhere); 507 no_space (repeat later).
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Digest: {type: string, pattern: "^[0-9a-f]{64}$"}
    Model:
      type: object
      description: >-
        A program that computes A. Its file is the program followed by the data, at most 256 MiB, cut every 8 MiB.
        The commit runs it, and if the program is at fault, the job comes back failed.
      required: [program_bytes, parts]
      properties:
        program_bytes: {type: integer, minimum: 1}
        data_bytes: {type: integer, default: 0}
        parts: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        parameter: {type: number, default: 0}
    Dtype: {type: string, enum: [float64, complex128], default: float64, description: Of b and x.}
    MatrixDtype:
      type: string
      enum: [float64, complex128]
      description: >-
        Of A; by default the same as dtype. A real matrix may have complex load cases, but a complex one takes
        no real ones. With matrix_of it is the stored matrix's, and the plan says which dtype b must have.
    Label: {type: string, maxLength: 200, description: The user's own words for a job. One line of up to 200 bytes.}
    Group: {type: string, pattern: "^[A-Za-z0-9._-]{0,44}$", description: "A name that some of an owner's jobs share, or empty."}
    Measure: {type: number, nullable: true, description: "Null if unknown or not finite."}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, enum: [invalid, unauthenticated, denied, over_quota, not_found, conflict, failed, corrupt, unavailable, no_space]}
        message: {type: string}
    Checkup:
      type: object
      required: [healthy, thorough, findings, links, median, workers]
      properties:
        healthy: {type: boolean, description: No finding is a problem.}
        thorough: {type: boolean, description: Speeds were measured.}
        releases: {type: object, description: The names of the nodes that run each release., additionalProperties: {type: array, items: {type: string}}}
        active_format: {type: integer, nullable: true, description: The data format that the cluster writes.}
        findings:
          type: array
          items:
            type: object
            properties:
              severity: {type: string, enum: [problem, warning]}
              check: {type: string, description: 'What was examined, such as quorum or disks.'}
              subjects: {type: array, items: {type: string}, description: "All the nodes, links or jobs that have this trouble."}
              what: {type: string}
              advice: {type: string}
        links:
          type: array
          items:
            type: object
            properties:
              from: {type: string}
              to: {type: string}
              round_trip_s: {type: number, nullable: true}
              bytes_per_s: {type: number, nullable: true, description: Between up to four workers of each site.}
        median: {$ref: "#/components/schemas/Rates"}
        workers:
          type: array
          items:
            type: object
            required: [name, site, answers]
            properties:
              name: {type: string}
              site: {type: string}
              answers: {type: boolean}
              version: {type: string}
              clock_offset_s: {type: number, description: From the workers' median.}
              certificate_expires_at_s: {type: number, nullable: true}
              disk_available_bytes: {type: integer, description: "Free, or held by caches."}
              rates: {$ref: "#/components/schemas/Rates"}
    Rates:
      type: object
      description: Of one worker. Null if not measured.
      properties:
        fp64_flops_per_s: {type: number, nullable: true, description: Of one thread.}
        disk_bytes_per_s: {type: number, nullable: true}
        disk_sync_s: {type: number, nullable: true}
        network_bytes_per_s: {type: number, nullable: true, description: Inside its site.}
    Estimate:
      type: object
      required: [n, rhs_count, dtype, precision, input_bytes, workers, fits, reason, queue, memory, disk, method, seconds, precisions, methods, basis]
      properties:
        n: {type: integer}
        rhs_count: {type: integer}
        dtype: {type: string}
        precision: {type: string}
        method: {type: string, description: "That it would try first, and that seconds is for. The matrix is taken to compress."}
        input_bytes: {type: integer}
        coded_share: {type: number, nullable: true, description: "Of their raw bytes, what the coded matrices of this cluster's jobs take. Null if there are none."}
        workers: {type: integer, description: That are live and not draining.}
        fits: {type: boolean, description: Whether the cluster would accept it.}
        fits_densely: {type: boolean, description: "Otherwise it would fail, unless its matrix compresses."}
        reason: {type: string, description: Why not.}
        queue:
          type: object
          properties: {running: {type: integer}, queued: {type: integer}}
        memory:
          type: object
          properties:
            bytes: {type: integer, description: The sum of the workers' expected peaks.}
            bytes_per_worker: {type: integer}
            reserved_bytes: {type: integer, description: What the queue sets aside for it.}
            total_bytes: {type: integer, description: What the workers have.}
        disk:
          type: object
          properties: {bytes: {type: integer}, bytes_per_worker: {type: integer}, free_bytes: {type: integer}, total_bytes: {type: integer}}
        seconds:
          type: object
          properties:
            upload: {type: number, description: If its clients send as fast as the cluster stores.}
            queued: {type: number, description: If it were acknowledged now.}
            solve: {type: number, description: Alone on a healthy cluster.}
        precisions:
          type: object
          description: For auto and for fp64.
          additionalProperties:
            type: object
            properties:
              workers: {type: integer, description: That would hold its tiles.}
              memory_bytes_per_worker: {type: integer}
              solve_s: {type: number}
              load_cases_s: {type: number, description: "For as many right-hand sides again, with matrix_of."}
        methods:
          type: object
          description: For low-rank and for dense, in the default precision.
          additionalProperties:
            type: object
            properties: {workers: {type: integer}, solve_s: {type: number}, load_cases_s: {type: number}}
        basis:
          type: object
          properties:
            rehearsal: {type: object, nullable: true, description: "One worker's measured rates, and their age.", additionalProperties: {type: number}}
            jobs: {type: integer, description: Recent ones that corrected it.}
    Health:
      type: object
      required: [name, site, quorum, without_quorum_s]
      properties:
        name: {type: string}
        site: {type: string}
        quorum: {type: boolean}
        without_quorum_s: {type: number}
    Amounts:
      type: object
      nullable: true
      description: In a quota, null is no limit. Usage is null without a quorum.
      properties:
        stored_bytes: {type: integer, nullable: true, description: "A, b and x of unfinished jobs, x of solved ones, and pinned matrices."}
        unfinished_jobs: {type: integer, nullable: true}
    Rights:
      type: object
      properties:
        first_token: {type: object, description: "A token, as for `POST /v1/users/{user}/tokens`, that is added in the same change. If the user has had another, nothing changes, with conflict."}
        admin: {type: boolean}
        models: {type: boolean, description: Whether the user may send models. An admin always may.}
        quota: {$ref: "#/components/schemas/Amounts"}
    User:
      type: object
      required: [name, admin, quota, tokens]
      properties:
        name: {type: string}
        admin: {type: boolean}
        models: {type: boolean, description: Whether the user may send models. An admin always may.}
        had_token: {type: boolean, description: "Whether the user has a token, or ever had one."}
        quota: {$ref: "#/components/schemas/Amounts"}
        usage: {$ref: "#/components/schemas/Amounts"}
        tokens:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              label: {type: string}
              created_at_s: {type: number, nullable: true}
              expires_at_s: {type: number, nullable: true}
              expired: {type: boolean}
              suspended: {type: boolean, description: "By a recovery, until it is renewed"}
    Users:
      type: object
      properties:
        users: {type: array, items: {$ref: "#/components/schemas/User"}}
    NewToken:
      type: object
      description: The client makes the token, as fs_ and 64 random hexadecimal digits, and sends that text's digest.
      required: [sha256]
      properties:
        sha256: {$ref: "#/components/schemas/Digest"}
        label: {type: string, maxLength: 100}
        expires: {type: string, default: never, description: "A time from now, such as 12h or 90d."}
    Renewal:
      type: object
      required: [expires]
      properties:
        expires: {type: string, description: "A time from now, such as 12h or 90d, or never."}
    TokenId:
      type: object
      properties:
        id: {type: string, description: The first 12 digits of the digest.}
    Audit:
      type: object
      required: [entries, silent_workers]
      properties:
        silent_workers: {type: array, items: {type: string}}
        entries:
          type: array
          items:
            type: object
            properties:
              time_s: {type: number}
              user: {type: string, description: Empty for a stranger.}
              token_id: {type: string}
              address: {type: string}
              request: {type: string}
              detail: {type: string}
              outcome: {type: string, description: "ok, or the error's code."}
              count: {type: integer, description: Of equal requests within half a second.}
              worker: {type: string}
    StoredPart:
      type: object
      required: [part, sha256]
      properties:
        part: {type: integer}
        sha256: {$ref: "#/components/schemas/Digest"}
    Run:
      type: string
      pattern: "^(~?[A-Za-z0-9._:+-]{1,64})?$"
      description: >
        Each run has an upload of its own. Unless the service has issued it, its rows count only if the commit names their digests, or a
        sender that stays does. Names that begin with ~ are reserved for farsolve's clients. All that give none share one upload.
    Origin:
      type: string
      description: Any text that is equal only for the same numbers. A share that is made during an upload passes only to a commit of the same origin. Without it or an issued run, opening the upload again ends the share.
    UploadPlan:
      type: object
      required: [job, resumed, n, rows_per_part, rhs_part_bytes, endpoints, homes]
      properties:
        resumed: {type: boolean, description: Some parts may be stored already.}
        upload: {type: string, description: The number of the run's upload.}
        share_homes: {type: array, items: {type: string}, description: "With `by_homes`: part p is in the share of the worker share_homes[p mod their number]. It never changes for a run."}
        rereadable: {type: boolean, description: Every sender so far has said so.}
        whole_part_homes: {type: array, items: {type: integer}, description: "Like `homes`, and better for parts that are sent whole, unless it is empty. A large cluster solves a matrix sooner if fewer workers hold it."}
        room_of_sites: {type: object, additionalProperties: {type: integer}, description: "How many parts a sender with slow links may keep at each site, by naming other homes. It is empty if parts get their second copies at once anyway."}
        takes_parts: {type: boolean, description: "The job is uploading, or is committed and has lost some of its input."}
        takes_slabs: {type: boolean, description: "A may come coded. False before an upgrade is finished, after pieces, and for a job that was committed with raw parts."}
        cut_sha256: {type: string, description: "Only if the run's upload, or the committed job, has a cut."}
        cut_key: {type: string, description: "Only for a committed job that has a cut: the id under which its matrix came, which our clients make the cut's key. With it they can make a lost cut again."}
        told_by_sum: {type: boolean, description: "Likewise: the job has no fingerprint, so a repetition is best compared by its matrix_sum, with any cut of that key."}
        job: {$ref: "#/components/schemas/Job"}
        n: {type: integer}
        dtype: {$ref: "#/components/schemas/Dtype"}
        matrix_dtype: {$ref: "#/components/schemas/MatrixDtype"}
        rows_per_part: {type: integer, description: Depends on n and matrix_dtype alone.}
        rhs_part_bytes: {type: integer}
        model_parts_missing: {type: array, items: {type: integer}, description: "A hint. After a commit that gets 422, send them all."}
        endpoints:
          type: array
          description: The live workers.
          items:
            type: object
            required: [name, site, address]
            properties: {name: {type: string}, site: {type: string}, address: {type: string}}
        homes:
          type: array
          description: Part p of A is best sent to endpoints[homes[p mod the length of homes]].
          items: {type: integer}
    Submission:
      type: object
      description: It needs n and rhs_parts, unless a model computes b.
      properties:
        model: {$ref: "#/components/schemas/Model"}
        n: {type: integer, minimum: 1}
        rhs_count: {type: integer, minimum: 1, default: 1}
        dtype: {$ref: "#/components/schemas/Dtype"}
        matrix_dtype: {$ref: "#/components/schemas/MatrixDtype"}
        rhs_is_vector: {type: boolean, default: false, description: "b has the shape (n), not (n, 1)."}
        matrix_parts:
          type: array
          description: Without it or matrix_of, every part must be stored in the run's upload with exactly one digest.
          items: {$ref: "#/components/schemas/Digest"}
        run: {$ref: "#/components/schemas/Run"}
        origin: {$ref: "#/components/schemas/Origin"}
        cut_sha256: {type: string, description: "For a coded matrix. Then matrix_parts are the slabs' sums, and last this digest."}
        matrix_sum: {type: string, description: "With cut_sha256: the sum of all entries, taken before they were reordered. The slabs' sums must add up to it."}
        sent_bytes: {type: integer, description: "With cut_sha256: the bytes of A that were sent."}
        assembled: {type: boolean, default: false, description: "matrix_parts are from `assemble`. It lets the run repeat the commit without digests."}
        fingerprint: {type: string, description: "64 hexadecimal digits that stand for the whole matrix. A later commit without digests that gives the same means the job's matrix."}
        matrix_of: {type: string}
        patch_rows: {type: integer, default: 0}
        patch_cols: {type: integer, default: 0}
        rows: {type: array, description: "I, from 0: A[I, :] = R.", items: {type: integer}}
        cols: {type: array, description: "J: then A[:, J] = C.", items: {type: integer}}
        patch_parts: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        rereadable: {type: boolean, default: false, description: "The job may come back unacknowledged. Then ask for its status until it is acknowledged; if it `takes_parts` or is gone, upload what is missing and commit again. If its `input_sha256` becomes another, the id has been taken by other data."}
        rhs_parts: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        method:
          type: string
          enum: [auto, low-rank, dense]
          default: auto
          description: auto factors in compressed form if the matrix allows it. The other two forbid each other.
        keep: {type: string, description: "For how long the matrix stays stored after the job's end, against the quota, as in 90s, 30m, 12h or 7d. none frees it once the job has ended and is acknowledged. By default it is a cache."}
        precision: {type: string, enum: [auto, fp64], default: auto, description: "fp64 implies the dense method, and is refused with low-rank."}
        panel_width: {type: integer, minimum: 0, default: 0, description: "0 lets the service choose. More than n or 1,024 is taken as that. Above n = 4,096, so is less than n/1,500. Panels that would not fit the workers' memory are narrowed. It is also the side of a low-rank tile, which is at least n/600."}
        user: {type: string, maxLength: 100, description: "Whose turn in the queue the job takes. Only an admin may name another."}
        scales: {type: boolean, default: false, description: "The parts of b have n more entries of its dtype at their end: each unknown's typical size, real and above zero."}
        entry_error: {type: number, minimum: 0, maximum: 1, exclusiveMaximum: true, description: "The relative error of A's and b's entries. The coarsest of this, their own rounding and what matrix_of has stated counts. 0 says that they are exact."}
        matrix_rounding: {type: number, description: "The relative error to which A was rounded. Without it, the largest that a sender has stated."}
        rhs_rounding: {type: number, default: 0, description: The same for b.}
        determinant_sign: {type: boolean, default: false, description: "For the stand-ins' pivots: find it too, if A is real and there is no matrix_of."}
        transpose: {type: boolean, default: false, description: Solve A^T x = b.}
        conjugate: {type: boolean, default: false, description: "With transpose: solve A^H x = b."}
        label: {$ref: "#/components/schemas/Label"}
        group: {$ref: "#/components/schemas/Group"}
    Job:
      type: object
      required: [id, n, state, reason, step, steps, checkpoint_step, stored_at_sites, seconds, attempts, recoveries]
      properties:
        id: {type: string}
        n: {type: integer}
        rhs_count: {type: integer}
        dtype: {$ref: "#/components/schemas/Dtype"}
        matrix_dtype: {$ref: "#/components/schemas/MatrixDtype"}
        rhs_is_vector: {type: boolean}
        matrix_of: {type: string, nullable: true}
        patch:
          type: object
          nullable: true
          description: How many rows and columns it has laid over that matrix.
          properties: {rows: {type: integer}, cols: {type: integer}}
        model:
          type: object
          nullable: true
          properties:
            sha256: {type: string, description: "Of the digests of its parts, end to end."}
            parameter: {type: number}
            ns_per_entry: {type: number, nullable: true, description: As the commit measured it.}
            has_points: {type: boolean}
        matrix:
          type: object
          nullable: true
          description: Null if the job has ended and the matrix's record was not read, as in the overview.
          required: [stored, kept_until_s]
          properties:
            stored: {type: boolean, description: "Whether load cases can use it. False until the commit, and once it has been freed, evicted or lost."}
            kept_until_s: {type: number, nullable: true, description: "Unix time: the end of the pin, or without one of the cache. While a job needs the matrix, it stays beyond that."}
            coded: {type: boolean, description: It is stored in slabs.}
            raw_bytes: {type: integer, nullable: true, description: "Of its numbers, without its patches. This and the next two are null before the commit, and for a model."}
            sent_bytes: {type: integer, nullable: true, description: "What its sender sent, as the commit says. Raw parts count with their plain size. Null with matrix_of."}
            stored_bytes: {type: integer, nullable: true, description: Of one copy on disk.}
            pinned: {type: boolean, description: "Whether `keep` holds it now. If not, it may be evicted sooner, once no job needs it."}
        transpose: {type: boolean}
        conjugate: {type: boolean}
        scales: {type: boolean, description: "Whether it has scales; during an upload with matrix_of, also whether that job has."}
        entry_error: {type: number, description: "The relative error that A's entries are taken to have. What only their digits show is known once the job has its verdict."}
        label: {$ref: "#/components/schemas/Label"}
        group: {$ref: "#/components/schemas/Group"}
        state: {type: string, enum: [uploading, queued, running, paused, solved, failed, cancelled]}
        acknowledged: {type: boolean, description: "It is saved. A large job may start, and even end, before that."}
        rhs_start_sha256: {type: string, nullable: true, description: "Of b's first part, so that a client can keep x from replacing the file of b."}
        input_sha256: {type: string, nullable: true, description: "Names A, b and the transposition, from the commit on."}
        takes_parts: {type: boolean, description: As in the plan.}
        parts_requested_at_s: {type: number, description: As in the acknowledgement.}
        wanted_parts: {type: array, items: {type: integer}, description: Likewise.}
        rereadable: {type: boolean, description: As in the plan.}
        uploads:
          type: array
          description: One for each run, the latest last. After the commit, only the one that it has sealed.
          items:
            type: object
            properties: {run: {$ref: "#/components/schemas/Run"}, n: {type: integer}, matrix_dtype: {$ref: "#/components/schemas/MatrixDtype"}, rereadable: {type: boolean}}
        reason: {type: string}
        pause:
          type: object
          nullable: true
          description: Why it is paused, if it is.
          additionalProperties: false
          required: [cause, retry_at_s]
          properties:
            cause: {type: string, enum: [no_quorum, missing_input, lost_coordinators, repeated_failure, restored]}
            retry_at_s: {$ref: "#/components/schemas/Measure"}
        stalls: {type: integer, description: How often it was restarted for making no progress.}
        phase: {type: string, description: "While running: loading, factoring or refining (which includes storing x)."}
        activity: {type: string, description: "While running, in words: ordering, compressing, a step, or a pass over A."}
        step: {type: integer}
        steps: {type: integer}
        checkpoint_step: {type: integer}
        fraction: {type: number, nullable: true, description: "Of the attempt's arithmetic; while uploading, of A, or null in a list that had no time to measure it."}
        time_fraction: {type: number, description: "Of the attempt's time, as estimated. This is the one for a progress bar."}
        estimated_remaining_s: {$ref: "#/components/schemas/Measure"}
        senders:
          type: object
          description: Only in the status of a job that is uploading.
          properties:
            remaining_s: {type: number, nullable: true, description: "Until all of A has arrived, at the pace of the last half minute."}
            silent_s: {type: number, description: Since a worker last served a sender's request.}
            silent: {type: boolean, description: "That is too long for a sender that is at work: by default 30 s."}
        estimated_start_s: {type: number, nullable: true, description: "While queued: seconds from now."}
        estimated_finish_s: {type: number, nullable: true, description: "While queued or running: seconds from now."}
        owner: {type: string}
        user: {type: string, description: Whose turn in the queue it takes.}
        shared_with: {type: array, items: {type: string}, description: "A reader sees only their own name."}
        workers: {type: integer, description: How many hold its tiles.}
        berth: {type: array, items: {type: string}, description: The workers that it was given. None stands for all.}
        row_groups: {type: integer, description: The height of the grid of workers that it was given.}
        moved_tiles: {type: integer, description: Off slow workers.}
        coordinator: {type: string}
        epoch: {type: integer}
        stored_at_sites: {type: array, items: {type: string}}
        backward_error: {$ref: "#/components/schemas/Measure"}
        componentwise_error: {$ref: "#/components/schemas/Measure"}
        forward_error_estimate: {$ref: "#/components/schemas/Measure"}
        digits_needed: {type: integer, nullable: true, description: "With so many digits in each entry of A and b, rounding cannot change x by a tenth. It is null unless the job is solved and b is not zero."}
        condition_estimate: {$ref: "#/components/schemas/Measure"}
        determinant_sign: {type: integer, nullable: true, description: "1 or -1, if the commit has asked for it."}
        growth: {$ref: "#/components/schemas/Measure"}
        max_multiplier: {$ref: "#/components/schemas/Measure"}
        refinement_steps: {type: integer}
        warning: {type: string, description: "Of a solved job: that few digits can be trusted, that x is huge beside b, or that the entries need over seven digits. Before that: that the model may be free to move."}
        result_sha256: {type: string, nullable: true}
        created_at_s: {type: number, description: Unix time.}
        seconds:
          type: object
          description: solve runs from leaving the queue to the verified result; load, factor and refine are in it.
          properties:
            answered: {type: number, nullable: true, description: From its first byte to its end.}
            acknowledged: {type: number, nullable: true, description: From its first byte. It may be after the answer.}
            after_last_byte: {type: number, nullable: true, description: From the arrival of its commit to its end.}
            upload: {type: number}
            queued: {type: number}
            solve: {type: number}
            load: {type: number}
            order: {type: number, description: "Of load, in the last attempt, if that is low-rank. So are the next two."}
            compress: {type: number}
            skeleton: {type: number}
            factor: {type: number}
            refine: {type: number}
        wan_rounds: {type: integer}
        wan_bytes:
          type: object
          description: Between the sites. It leaves out the parity that a coded matrix gets before its commit.
          properties: {upload: {type: integer}, solve: {type: integer}}
        attempts:
          type: array
          items:
            type: object
            required: [method, precision, panel_width, outcome]
            properties:
              method: {type: string, enum: [low-rank, dense]}
              tolerance: {type: number, nullable: true, description: "Of low-rank factors: how roughly they may stand for A. Refinement restores the rest."}
              factor_bytes: {type: integer, description: "What the factors take of memory, counting each number once."}
              twins: {type: boolean, description: "Low-rank factors are held twice, so that a pause or a crash stops nothing."}
              precision:
                type: string
                description: >-
                  Of the factors: fp64, fp32, or bf16x3, which is fp32 with updates made of three bf16 products on
                  some or all workers. The answer passes the same FP64 gate in each case.
              panel_width: {type: integer}
              outcome: {type: string}
              detail: {type: string}
              shuffled_columns: {type: boolean}
              reused_factors: {type: boolean}
              passes: {type: integer, description: Products with the stored A.}
              skeleton_rounds: {type: integer, description: Before the tournament LU of a low-rank attempt.}
              growth: {$ref: "#/components/schemas/Measure"}
              ranks:
                type: array
                maxItems: 32
                description: >-
                  Only in the job's overview, and empty for dense factors. L and U as a square of cells, row after
                  row: the mean rank of each cell's finished tiles, or null if it has none.
                items: {type: array, items: {type: integer, nullable: true}}
              growth_by_step:
                type: array
                maxItems: 64
                description: Only in the job's overview. The largest elements so far, as reported at each of some steps.
                items:
                  type: object
                  properties:
                    step: {type: integer}
                    max_u: {$ref: "#/components/schemas/Measure"}
                    max_multiplier: {$ref: "#/components/schemas/Measure"}
        recoveries:
          type: array
          items:
            type: object
            required: [cause, resumed_from_step, lost_work_s, recovery_s]
            properties:
              cause: {type: string}
              resumed_from_step: {type: integer}
              lost_work_s: {$ref: "#/components/schemas/Measure"}
              recovery_s: {$ref: "#/components/schemas/Measure"}
              replayed_tiles: {type: integer}
              restored_tiles: {type: integer}
    JobLog:
      type: object
      required: [id, entries, details, truncated, silent_workers]
      properties:
        id: {type: string}
        details: {type: boolean, description: Entries of that level were asked for.}
        truncated: {type: boolean, description: "Only the workers' latest 10,000 entries are there."}
        silent_workers: {type: array, items: {type: string}, description: "Down, or silent for 2.5 s."}
        entries:
          type: array
          description: The oldest first.
          items:
            type: object
            required: [time_s, worker, epoch, level, message]
            properties:
              time_s: {type: number, description: Unix time.}
              worker: {type: string, description: Empty for what the job's record says.}
              epoch: {type: integer, description: Zero if it is of none.}
              level: {type: string, enum: [detail, info, warning]}
              message: {type: string}
    Resources:
      type: object
      required: [memory, links]
      properties:
        memory:
          type: array
          description: Of the workers that answered.
          items:
            type: object
            properties:
              worker: {type: string}
              used_bytes: {type: integer, description: Resident.}
              total_bytes: {type: integer, description: What it may spend on jobs.}
        links:
          type: array
          items:
            type: object
            properties:
              from: {type: string}
              to: {type: string}
              round_trip_s: {type: number, nullable: true, description: Null if there was no answer.}
              bytes_per_s: {type: number, nullable: true, description: What the sites' workers have been sending since the reading before.}
    JobLine:
      type: object
      description: Some of a Job. One that the caller may not read has only the fields before id.
      required: [n, state]
      properties:
        n: {type: integer}
        state: {type: string}
        phase: {type: string}
        method: {type: string, description: Of its latest attempt.}
        fraction: {$ref: "#/components/schemas/Measure"}
        time_fraction: {type: number}
        estimated_start_s: {$ref: "#/components/schemas/Measure"}
        estimated_finish_s: {$ref: "#/components/schemas/Measure"}
        started_at_s: {type: number}
        id: {type: string}
        label: {$ref: "#/components/schemas/Label"}
        group: {$ref: "#/components/schemas/Group"}
        reason: {type: string}
        backward_error: {$ref: "#/components/schemas/Measure"}
        warning: {type: string}
        solve_s: {type: number}
        recoveries: {type: integer}
        ended_at_s: {type: number}
    ClusterOverview:
      type: object
      required: [seen_by, quorum, sites]
      properties:
        seen_by: {type: string}
        quorum: {type: boolean}
        reason: {type: string, description: Why no jobs run.}
        recovering: {type: boolean, description: As in Cluster.}
        coordinator: {type: string}
        needed_sites: {type: integer, description: "With a live voter, for a quorum."}
        protection: {type: object, nullable: true, description: As in Cluster.}
        disk: {type: object, description: As in Cluster.}
        links: {type: array, items: {type: object}, description: As in Cluster.}
        slow_disks: {type: array, items: {type: object}, description: As in Cluster.}
        flapping_sites: {type: array, items: {type: string}}
        sites:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              voters:
                type: array
                items: {type: object, properties: {name: {type: string}, live: {type: boolean}}}
              workers:
                type: array
                items:
                  type: object
                  required: [name, state, address]
                  properties:
                    name: {type: string}
                    state: {type: string, enum: [idle, busy, straggling, draining, down]}
                    address: {type: string}
                    threads: {type: integer}
                    disk_used: {type: number, description: 0 to 1.}
                    busy: {type: number, description: The part of its threads' time that goes into updating tiles.}
                    pace: {type: number, description: "Its speed at that, against its job's median."}
                    paused_s: {type: number, description: "For how long it stood still, if it did in the last minute."}
    MayStop:
      type: object
      required: [may_stop, reason, nodes]
      properties:
        may_stop: {type: boolean}
        reason: {type: string, description: Why not yet.}
        nodes: {type: array, items: {type: string}, description: All that the verdict is for.}
    Cluster:
      type: object
      required: [quorum, sites, nodes, coordinator, protection, disk]
      properties:
        seen_by: {type: string}
        quorum: {type: boolean}
        recovering: {type: boolean, description: "The voters have started anew, and the workers have yet to restore the jobs."}
        reason: {type: string, description: Why no jobs run.}
        active_format: {type: integer, description: The data format that the cluster writes. Missing until this worker has joined.}
        planned_stop:
          type: object
          description: Missing if there is none, or its time is up.
          properties:
            nodes: {type: array, items: {type: string}}
            left_s: {type: number}
            holds_repair: {type: boolean}
            ended_by: {type: string, description: "The other node whose fault has ended the hold, if any."}
        coordinator: {type: string}
        links:
          type: array
          items:
            type: object
            properties:
              from: {type: string}
              to: {type: string}
              state: {type: string, enum: [good, slow, lossy, flapping, dead]}
              bytes_per_s: {type: number, description: What it has been seen to carry.}
              is_limit: {type: boolean, description: It was full then.}
              loss: {type: number, description: The share of packets that it loses.}
              round_trip_s: {type: number}
        slow_disks:
          type: array
          items:
            type: object
            properties:
              worker: {type: string}
              bytes_per_s: {type: number}
        flapping_sites: {type: array, items: {type: string}}
        sites:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              workers: {type: integer}
              live_workers: {type: integer}
              voters: {type: integer}
              live_voters: {type: integer}
        nodes:
          type: array
          items:
            type: object
            required: [name, site, role, live]
            properties:
              name: {type: string}
              site: {type: string}
              role: {type: string, enum: [worker, voter]}
              live: {type: boolean, description: False also for a worker that is still joining.}
              state: {type: string, enum: [live, joining, down, draining, drained]}
              draining: {type: boolean}
              release: {type: string, description: As the node last said. Missing if that is not known.}
              newest_format: {type: integer, description: The newest data format that this release knows.}
              drain_waits_for: {type: string, description: Why a worker in the state `draining` is not drained yet.}
              address: {type: string}
              threads: {type: integer}
              runs_models: {type: boolean}
              memory_bytes: {type: integer}
              disk_total_bytes: {type: integer}
              disk_free_bytes: {type: integer}
        protection:
          type: object
          description: Of the blocks that the job table says must exist. The figures promise nothing unless they are complete.
          properties:
            summary: {type: string}
            blocks: {type: integer}
            under_protected: {type: integer}
            unreadable: {type: integer}
            tolerance: {type: integer, description: Any this many workers may be lost.}
            wanted_tolerance: {type: integer}
            unacknowledged_jobs: {type: integer, description: "Committed, with one copy or two so far. The other figures leave their input out."}
            weak_caches: {type: integer, description: "Cached matrices and patches whose parity has no room. The other figures leave them out, and fewer losses can take them."}
            complete: {type: boolean, description: False until every block has been looked at.}
        disk:
          type: object
          properties: {total_bytes: {type: integer}, free_bytes: {type: integer}}
